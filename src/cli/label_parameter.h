#pragma once

#include "cli/command.h"
#include "pool/state/labels.h"

namespace fedpool::cli {

inline std::vector<Parameter> add_label_parameter(std::vector<Parameter> parameters) {
  parameters.push_back(
      {.name = "--label", .type = ValueType::kLabelList, .help = "Set a label, or remove it with KEY=; repeatable"});
  return parameters;
}

inline pool::LabelList get_labels(const Arguments& arguments) {
  pool::LabelList labels;
  for (const std::string& item : arguments.get_items("--label")) *labels.Add() = pool::parse_label(item).value();
  return labels;
}

}  // namespace fedpool::cli
