#pragma once

#include "cli/command.h"

namespace fedpool::cli {

inline constexpr const char* kDefaultConfigPath = "/etc/fedpool/fedpool.toml";

// The unparsed value of a flag.
struct Setting {
  std::string text;
  // Where the value is defined, for error messages.
  std::string origin;
};

// By Parameter::name.
using Settings = std::map<std::string, Setting>;

// Reads a TOML file whose keys are flag names. The top level has the global flags, the table [GROUP] has those of the
// command "GROUP run", and [GROUP.INSTANCE] overrides [GROUP]. Relative paths start at the directory of the file.
//
// Returns the settings by table name; that of the top level is empty. An unknown key or table is an error.
Result<std::map<std::string, Settings>> read_config_file(const std::string& path,
                                                         const std::vector<CommandGroup>& groups);

}  // namespace fedpool::cli
