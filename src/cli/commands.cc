#include "cli/commands.h"

#include "cli/config_file.h"
#include "cli/documentation.h"
#include "cli/output.h"

namespace fedpool::cli {
namespace {

template <std::string (*kFormatDocument)(const std::vector<CommandGroup>&)>
Status print_document(const Arguments& /*arguments*/) {
  print_text(kFormatDocument(make_command_groups()));
  return absl::OkStatus();
}

}  // namespace

std::vector<CommandGroup> make_command_groups() {
  return {make_cluster_commands(),
          make_server_commands(),
          make_pool_commands(),
          make_volume_commands(),
          make_snapshot_commands(),
          make_gateway_commands(),
          make_credential_commands(),
          make_key_commands(),
          make_secret_commands(),
          {"generate",
           "Print the manual page or the shell completion",
           {{.name = "man-page",
             .summary = "Print the manual page in roff format",
             .example = "| man -l -",
             .run = print_document<format_man_page>,
             .reads_config_file = false},
            {.name = "completion",
             .summary = "Print the completion script for Bash",
             .example = "> ~/.local/share/bash-completion/completions/fedpool",
             .run = print_document<format_bash_completion>,
             .reads_config_file = false}}}};
}

std::vector<Parameter> make_global_parameters() {
  return {{.name = "--join",
           .type = ValueType::kAddressList,
           .help = "Servers of the cluster; one live address is enough",
           .environment_variable = "FEDPOOL_JOIN"},
          {.name = "--secret-file",
           .type = ValueType::kPath,
           .help = "The cluster secret, from 'fedpool secret create', or a gateway credential",
           .environment_variable = "FEDPOOL_SECRET_FILE"},
          {.name = "--config",
           .type = ValueType::kPath,
           .help = std::string("TOML file with defaults for flags; without it, ") + kDefaultConfigPath +
                   " is read if it exists",
           .environment_variable = "FEDPOOL_CONFIG"},
          {.name = "--encrypt-local-links",
           .help = "Use TLS on this host too, not only between hosts",
           .environment_variable = "FEDPOOL_ENCRYPT_LOCAL_LINKS"},
          {.name = "--unix-links",
           .help = "Use Unix sockets to servers on this host; saves CPU time, but bypasses firewall rules",
           .environment_variable = "FEDPOOL_UNIX_LINKS"},
          {.name = "--log-level",
           .type = ValueType::kChoice,
           .help = "Minimum severity of log messages",
           .default_value = "info",
           .environment_variable = "FEDPOOL_LOG",
           .value_name = "debug|info|warning|error"}};
}

Parameter make_json_parameter() { return {.name = "--json", .help = "Print JSON"}; }

}  // namespace fedpool::cli
