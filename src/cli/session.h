#pragma once

#include "admin/admin_client.h"
#include "admin/json_views.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/text_views.h"
#include "rpc/cluster_secret.h"
#include "runtime/linux_runtime.h"

namespace fedpool::cli {

// The context of a command that talks to a cluster.
struct Session {
  const Arguments& arguments;
  const rpc::ClusterSecret& secret;
  LinuxRuntime& runtime;
  rpc::Endpoint& endpoint;
  admin::AdminClient& admin;

  // Prints JSON if the command has --json, and text otherwise.
  void print_document(const auto& document) const {
    print_text(arguments.is_enabled("--json") ? admin::serialize_json(admin::make_json(document))
                                              : format_text(document));
  }

  // Prints the document of `result`, if any, and returns its status.
  template <typename Document>
  [[nodiscard]] Status print_result(const Result<Document>& result) const {
    if (result.ok()) print_document(*result);
    return result.status();
  }
};

// Connects to the cluster that --join and --secret-file name, and runs `function` to completion. `identity` defaults to
// the user. For `known_servers`, see rpc::EndpointOptions.
Status run_session(const Arguments& arguments, const std::function<Task<Status>(Session)>& function,
                   const std::optional<rpc::PeerIdentity>& identity = std::nullopt,
                   rpc::KnownServers* known_servers = nullptr);

// Adapts a coroutine to Command::run.
template <Task<Status> (*kFunction)(Session)>
Status run_in_session(const Arguments& arguments) {
  return run_session(arguments, kFunction);
}

}  // namespace fedpool::cli
