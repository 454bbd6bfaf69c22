#include "cli/session.h"

#include "cli/cluster_access.h"

namespace fedpool::cli {

Status run_session(const Arguments& arguments, const std::function<Task<Status>(Session)>& function) {
  FEDPOOL_RETURN_IF_ERROR(require_join_addresses(arguments));
  const Result<rpc::EndpointOptions> options = load_endpoint_options(arguments);
  if (!options.ok()) return options.status();
  const Result<std::unique_ptr<LinuxRuntime>> runtime =
      LinuxRuntime::create(arguments.get_duration("--busy-poll"), arguments.get_number("--io-threads"));
  if (!runtime.ok()) return runtime.status();
  const Result<std::unique_ptr<rpc::Endpoint>> endpoint = rpc::create_endpoint(**runtime, *options);
  if (!endpoint.ok()) return endpoint.status();
  admin::AdminClient admin(**runtime, **endpoint, arguments.get_items("--join"));
  return (*runtime)->run(function({arguments, options->secret, **runtime, **endpoint, admin}));
}

}  // namespace fedpool::cli
