#pragma once

// --max-iops and --max-bandwidth, which pools and volumes share.

#include "cli/command.h"

namespace fedpool::cli {

inline std::vector<Parameter> add_limit_parameters(std::vector<Parameter> parameters) {
  parameters.push_back({.name = "--max-iops",
                        .type = ValueType::kCount,
                        .help = "Limit of the requests per second, of any size, over all gateways; 0 is no limit",
                        .allows_zero = true});
  parameters.push_back({.name = "--max-bandwidth",
                        .type = ValueType::kByteRate,
                        .help = "Limit of the bytes read and written per second, over all gateways; 0 is no limit",
                        .allows_zero = true});
  return parameters;
}

// Sets the fields of `change` whose flags are given.
void copy_limit_arguments(const Arguments& arguments, auto& change) {
  if (arguments.contains("--max-iops")) change.set_max_iops(arguments.get_number("--max-iops"));
  if (arguments.contains("--max-bandwidth")) change.set_max_bandwidth(arguments.get_number("--max-bandwidth"));
}

}  // namespace fedpool::cli
