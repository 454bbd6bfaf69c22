#pragma once

#include "cli/command.h"

namespace fedpool::cli {

// Either a command with its arguments, or text to print for --help or --version.
struct Invocation {
  Status (*run)(const Arguments&) = nullptr;
  Arguments arguments;
  std::string help;
};

// Parses `words`, which exclude the program name. A flag that is absent is looked up in the environment and then in the
// configuration file. Any failure is a usage error.
Result<Invocation> parse_command_line(std::vector<std::string> words);

}  // namespace fedpool::cli
