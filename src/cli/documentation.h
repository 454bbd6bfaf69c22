#pragma once

// Generates the help texts, the man page (roff) and the Bash completion script from the command definitions that the
// parser also uses. Performs no I/O.

#include "cli/command.h"

namespace fedpool::cli {

std::string format_program_help(const std::vector<CommandGroup>& groups);
std::string format_group_help(const CommandGroup& group);
std::string format_command_help(const CommandGroup& group, const Command& command);
std::string format_man_page(const std::vector<CommandGroup>& groups);
std::string format_bash_completion(const std::vector<CommandGroup>& groups);

}  // namespace fedpool::cli
