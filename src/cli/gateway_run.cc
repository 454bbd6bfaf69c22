#include <csignal>
#include <future>

#include "admin/http_api.h"
#include "base/log.h"
#include "cli/commands.h"
#include "cli/session.h"
#include "client/cluster_catalog.h"
#include "nbd/server.h"

namespace fedpool::cli {
namespace {

constexpr Duration kShutdownTimeout = 5s;

Task<Status> serve_http(Session session) {
  admin::HttpServer server(session.runtime, [&](admin::HttpRequest request) {
    return admin::handle_http_request(session.admin, session.secret, std::move(request));
  });
  const Address address = session.arguments.get_text("--http-listen");
  FEDPOOL_CO_RETURN_IF_ERROR(server.listen(address));
  log_info("serving the dashboard, API and metrics at http://{}; 'fedpool secret token' prints the token", address);
  co_await session.runtime.wait_for_termination_signal();
  co_return absl::OkStatus();
}

// HTTP has its own thread and links, so that a listing of a large fleet does not delay block I/O.
std::future<Status> start_http_thread(const Arguments& arguments) {
  return std::async(std::launch::async, [&arguments] {
    Status status = run_session(arguments, serve_http);
    if (!status.ok()) kill(getpid(), SIGTERM);
    return status;
  });
}

Task<Status> serve_volumes(Session session) {
  const Arguments& arguments = session.arguments;
  Task<> termination = session.runtime.wait_for_termination_signal();
  directory::DirectoryClient directory(session.runtime, session.endpoint, arguments.get_items("--join"));
  const auto catalog = client::make_volume_catalog(session.runtime, session.endpoint, directory);
  const std::unique_ptr<nbd::Server> server = nbd::create_server(session.runtime, *catalog);
  for (const auto& [flag, prefix] : {std::pair("--nbd-listen", ""), std::pair("--nbd-socket", "unix:")}) {
    if (!arguments.contains(flag)) continue;
    const Result<Address> address = server->listen(prefix + arguments.get_text(flag));
    if (!address.ok()) co_return address.status();
    log_info("serving NBD at {}", *address);
  }
  std::future<Status> http_status;
  if (arguments.contains("--http-listen")) http_status = start_http_thread(arguments);
  co_await termination;
  co_await server->shut_down(kShutdownTimeout);
  co_return http_status.valid() ? http_status.get() : absl::OkStatus();
}

Status run_gateway(const Arguments& arguments) {
  if (!arguments.contains("--nbd-socket") && !arguments.contains("--nbd-listen") &&
      !arguments.contains("--http-listen")) {
    return absl::InvalidArgumentError("missing --nbd-socket, --nbd-listen or --http-listen");
  }
  return run_session(arguments, serve_volumes);
}

}  // namespace

Command make_gateway_run_command() {
  return {.name = "run",
          .summary = "Serve volumes over NBD, and the dashboard over HTTP",
          .details =
              "Run one on each host that uses volumes; it keeps no durable state. Stays in the foreground, logs to "
              "standard error and stops cleanly on SIGTERM.",
          .example = "--nbd-socket /run/fedpool/nbd.sock --http-listen 127.0.0.1:7080",
          .parameters = {{.name = "--nbd-socket",
                          .type = ValueType::kPath,
                          .help = "Unix socket (mode 0600) that exports every volume as POOL/VOLUME"},
                         {.name = "--nbd-listen",
                          .type = ValueType::kAddress,
                          .help = "TCP address for NBD; requires TLS with a key from 'fedpool credential issue'"},
                         {.name = "--http-listen",
                          .type = ValueType::kAddress,
                          .help = "Address for the dashboard, API and metrics; requires the token from 'fedpool secret "
                                  "token', and is not encrypted"}},
          .run = run_gateway};
}

}  // namespace fedpool::cli
