#include "cli/session.h"

#include <absl/strings/escaping.h>
#include <unistd.h>

#include "base/task_scope.h"
#include "cli/cluster_access.h"
#include "cli/local_addresses.h"

namespace fedpool::cli {
namespace {

// Returns "USER@HOST" for the servers' audit logs.
std::string get_caller_name() {
  std::string user = fmt::format("uid-{}", getuid());
  for (const char* variable : {"USER", "SUDO_USER"}) {
    if (const char* value = getenv(variable)) user = value;
  }
  return absl::CEscape(user + "@" + get_host_name());
}

}  // namespace

Status run_session(const Arguments& arguments, const std::function<Task<Status>(Session)>& function,
                   const std::optional<rpc::PeerIdentity>& identity, rpc::KnownServers* known_servers) {
  FEDPOOL_RETURN_IF_ERROR(require_join_addresses(arguments));
  Result<rpc::EndpointOptions> options = load_endpoint_options(arguments);
  if (!options.ok()) return options.status();
  options->identity = identity.value_or(rpc::PeerIdentity{.name = get_caller_name()});
  options->uses_small_segments = !options->identity.is_gateway;
  options->known_servers = known_servers;
  const Result<std::unique_ptr<LinuxRuntime>> runtime =
      LinuxRuntime::create(arguments.get_duration("--busy-poll"), arguments.get_number("--io-threads"));
  if (!runtime.ok()) return runtime.status();
  const Result<std::unique_ptr<rpc::Endpoint>> endpoint = rpc::create_endpoint(**runtime, *options);
  if (!endpoint.ok()) return endpoint.status();
  TaskScope tasks;
  tasks.spawn(follow_secret_file(**runtime, arguments.get_text("--secret-file"), options->secret, endpoint->get()));
  admin::AdminClient admin(**runtime, **endpoint, arguments.get_items("--join"));
  return (*runtime)->run(function({arguments, options->secret, **runtime, **endpoint, admin}));
}

}  // namespace fedpool::cli
