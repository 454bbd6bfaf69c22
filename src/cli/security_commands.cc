#include "admin/api_tokens.h"
#include "cli/cluster_access.h"
#include "cli/commands.h"
#include "cli/session.h"
#include "rpc/secret_file.h"

namespace fedpool::cli {
namespace {

constexpr const char* kCredentialArgument = "POOL/LABEL";

Task<Status> issue_credential(Session session) {
  const std::vector<std::string> names = session.arguments.get_items(kCredentialArgument);
  co_return session.print_result(co_await session.admin.issue_credential(names[0], names[1]));
}

Task<Status> list_credentials(Session session) {
  co_return session.print_result(co_await session.admin.list_credentials(session.arguments.get_text("POOL")));
}

Task<Status> revoke_credential(Session session) {
  const std::vector<std::string> names = session.arguments.get_items(kCredentialArgument);
  co_return print_on_success(co_await session.admin.revoke_credential(names[0], names[1]), "Credential {}/{} revoked",
                             names[0], names[1]);
}

Status create_secret(const Arguments& arguments) {
  const std::string path = arguments.get_text("PATH");
  return print_on_success(rpc::create_secret_file(path), "Secret written to {}; copy it to every host of the cluster",
                          path);
}

Task<Status> rotate_secret(Session session) {
  const std::string path = session.arguments.get_text("--secret-file");
  if (session.secret.get_subject()) co_return absl::PermissionDeniedError(path + " is a gateway credential");
  Result<rpc::SecretFile> contents = rpc::parse_secret_file(path);
  if (!contents.ok()) co_return contents.status();
  if (!session.arguments.is_enabled("--force")) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await session.admin.check_secret_rollout(contents->to_secret()));
  }
  contents = rpc::rotate_secret_file(path, *contents);
  if (!contents.ok()) co_return contents.status();
  if (!contents->next.empty()) {
    print_line(
        "Step 1 of 3: {} also accepts a new secret. Copy it to every host that has it, then repeat this command.",
        path);
  } else if (!contents->previous.empty()) {
    print_line(
        "Step 2 of 3: {} uses the new secret. Copy it again, replace all gateway credentials and HTTP tokens, then "
        "repeat this command.",
        path);
  } else {
    print_line("Step 3 of 3: {} refuses the previous secret. Copy it again to complete the rotation.", path);
  }
  co_return absl::OkStatus();
}

admin::Role get_role(const Arguments& arguments) {
  return arguments.is_enabled("--read-only") ? admin::Role::kReader : admin::Role::kAdministrator;
}

Task<Status> print_pool_token(Session session) {
  const Result<proto::PoolRef> pool = co_await session.admin.find_pool(session.arguments.get_text("--pool"));
  FEDPOOL_CO_RETURN_IF_ERROR(pool.status());
  print_line("{}", admin::derive_token(session.secret.get_primary_key(), get_role(session.arguments),
                                       admin::PoolScope{pool->name(), PoolId{pool->pool_id()}}));
  co_return absl::OkStatus();
}

Status print_token(const Arguments& arguments) {
  if (arguments.contains("--pool")) return run_session(arguments, print_pool_token);
  const Result<rpc::EndpointOptions> options = load_endpoint_options(arguments);
  if (!options.ok()) return options.status();
  print_line("{}", admin::derive_token(options->secret.get_primary_key(), get_role(arguments)));
  return absl::OkStatus();
}

}  // namespace

CommandGroup make_credential_commands() {
  const Parameter name{.name = kCredentialArgument,
                       .type = ValueType::kQualifiedName,
                       .help = "The pool, and a name for the credential, which is not that of a volume",
                       .is_required = true};
  return {"credential",
          "Manage the per-pool keys of NBD clients that connect over TCP",
          {{.name = "issue",
            .summary = "Issue a TLS key that admits NBD clients to all volumes and snapshots of one pool",
            .details = "Prints a line of the PSK file that QEMU and libnbd read; its user name is POOL+LABEL. Issuing "
                       "a label again prints the same key.",
            .example = "db/host-7 > keys.psk",
            .parameters = {name, make_json_parameter()},
            .run = run_in_session<issue_credential>},
           {.name = "list",
            .summary = "List the credentials of a pool",
            .parameters = {{.name = "POOL", .type = ValueType::kName, .help = "Name of the pool", .is_required = true},
                           make_json_parameter()},
            .run = run_in_session<list_credentials>},
           {.name = "revoke",
            .summary = "Revoke a credential and disconnect its clients",
            .parameters = {name},
            .run = run_in_session<revoke_credential>}}};
}

CommandGroup make_secret_commands() {
  return {
      "secret",
      "Create and rotate the cluster secret, and derive tokens from it",
      {{.name = "create",
        .summary = "Write a new cluster secret",
        .details = "The file gets mode 0600. An existing file is never overwritten.",
        .example = "/etc/fedpool/secret",
        .parameters = {{.name = "PATH", .type = ValueType::kPath, .help = "The file to create", .is_required = true}},
        .run = create_secret,
        .reads_config_file = false},
       {.name = "rotate",
        .summary = "Take the next of the three steps that replace the cluster secret without downtime",
        .details = "Rewrites --secret-file. Running processes load a changed file within a second; with systemd, after "
                   "'systemctl reload'. A step is refused until the previous one has reached every running server.",
        .parameters = {{.name = "--force", .help = "Take the step even if that disconnects processes"}},
        .run = run_in_session<rotate_secret>},
       {.name = "token",
        .summary = "Print the bearer token for the dashboard, API and metrics",
        .parameters = {{.name = "--read-only", .help = "Print the token that permits only GET requests"},
                       {.name = "--pool",
                        .type = ValueType::kName,
                        .help = "Print the token that permits only the volumes and snapshots of this pool, and of no "
                                "later pool of this name"}},
        .run = print_token}}};
}

}  // namespace fedpool::cli
