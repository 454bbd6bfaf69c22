#pragma once

#include "cli/command.h"

namespace fedpool::cli {

// Returns all commands, in the order of the help.
std::vector<CommandGroup> make_command_groups();
// Returns the flags that every command accepts besides its own.
std::vector<Parameter> make_global_parameters();
Parameter make_json_parameter();

CommandGroup make_cluster_commands();
CommandGroup make_server_commands();
CommandGroup make_pool_commands();
CommandGroup make_volume_commands();
CommandGroup make_snapshot_commands();
CommandGroup make_gateway_commands();
CommandGroup make_credential_commands();
CommandGroup make_key_commands();
CommandGroup make_secret_commands();

// Part of the last log line of a `server run` that exits because of `server remove`.
inline constexpr std::string_view kRemovalExitMessage = "was removed from the cluster; ";

Command make_server_run_command();
Command make_gateway_run_command();
Command make_cluster_up_command();
Command make_cluster_recover_command();
Command make_cluster_down_command();

}  // namespace fedpool::cli
