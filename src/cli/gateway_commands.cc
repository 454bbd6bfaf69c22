#include "base/name_list.h"
#include "cli/commands.h"
#include "cli/session.h"

namespace fedpool::cli {
namespace {

constexpr size_t kMaxListedNameCount = 8;

Task<Status> list_gateways(Session session) { co_return session.print_result(co_await session.admin.list_gateways()); }

Task<Status> issue_credential(Session session) {
  const Result<admin::GatewayCredential> credential =
      co_await session.admin.issue_gateway_credential(session.arguments.get_text("NAME"), session.secret);
  if (credential.ok()) print_line("{}", credential->text);
  co_return credential.status();
}

Task<Status> revoke_gateway(Session session) {
  const std::string name = session.arguments.get_text("NAME");
  const Result<admin::GatewayRevocation> revocation = co_await session.admin.revoke_gateway(name);
  if (!revocation.ok()) co_return revocation.status();
  print_line("Gateway {} revoked; closed links: {}", name, revocation->closed_link_count);
  if (revocation->closed_link_count == 0) print_line("Warning: no gateway with this name was connected");
  if (!revocation->silent_servers.empty()) {
    print_line("Warning: these servers did not answer, and refuse the gateway once they are reachable: {}",
               format_name_list(revocation->silent_servers, kMaxListedNameCount));
  }
  co_return absl::OkStatus();
}

}  // namespace

CommandGroup make_gateway_commands() {
  const Parameter name{.name = "NAME",
                       .type = ValueType::kName,
                       .help = "Name of the gateway, usually that of its host",
                       .is_required = true};
  return {"gateway",
          "Serve volumes over vhost-user and NBD, and the dashboard, API and metrics over HTTP",
          {make_gateway_run_command(),
           {.name = "list",
            .summary = "List the running gateways and the pools that they serve",
            .details = "Asks every running server. A gateway that has stopped stays listed for 30 s.",
            .parameters = {make_json_parameter()},
            .run = run_in_session<list_gateways>},
           {.name = "credential",
            .summary = "Print a secret file that permits block I/O and queries, but no administration",
            .details = "Give it to the gateway as --secret-file. This also readmits a revoked name; its earlier "
                       "credentials stay invalid.",
            .example = "host-7 > secret",
            .parameters = {name},
            .run = run_in_session<issue_credential>},
           {.name = "revoke",
            .summary = "Disconnect a gateway from every server, and invalidate its credentials",
            .details = "Its volumes fail all further requests. A host that holds the cluster secret can choose another "
                       "name, so rotate the secret too if that host is compromised.",
            .parameters = {name},
            .run = run_in_session<revoke_gateway>}}};
}

}  // namespace fedpool::cli
