#include <fmt/format.h>

#include "base/log.h"
#include "base/name_list.h"
#include "base/quantity.h"
#include "cli/commands.h"
#include "cli/session.h"
#include "runtime/condition.h"

namespace fedpool::cli {
namespace {

constexpr Duration kDrainPollInterval = 1s;

// An outdated server cannot report that the others refuse it, and may list itself as up.
void warn_of_outdated_servers(const std::vector<proto::ServerRecord>& servers) {
  constexpr size_t kMaxListedNameCount = 8;
  uint32_t highest_version = 0;
  for (const proto::ServerRecord& record : servers)
    highest_version = std::max(highest_version, record.offer().max_protocol_version());
  std::vector<std::string> names;
  for (const proto::ServerRecord& record : servers) {
    if (record.offer().max_protocol_version() < highest_version) names.push_back(record.server().name());
  }
  if (names.empty()) return;
  log_warning("upgrade {}; protocol version {} waits for these servers, or has started and excludes them",
              format_name_list(names, kMaxListedNameCount), highest_version);
}

Task<Status> list_servers(Session session) {
  const Result<std::vector<proto::ServerRecord>> servers = co_await session.admin.list_servers();
  if (servers.ok()) warn_of_outdated_servers(*servers);
  co_return session.print_result(servers);
}

Result<admin::ServerSelection> get_selection(const Arguments& arguments) {
  admin::ServerSelection selection{arguments.get_items("NAME"), arguments.get_text("--rack"),
                                   arguments.get_text("--host")};
  if (selection.names.empty() && !selection.has_group())
    return absl::InvalidArgumentError("missing NAME, --host or --rack");
  return selection;
}

Task<Status> wait_until_drained(Session session, proto::ServerRef server) {
  const std::string& name = server.name();
  for (std::string previous_progress;; co_await sleep_for(session.runtime, kDrainPollInterval)) {
    const Result<admin::DrainStatus> status = co_await session.admin.get_drain_status(server);
    if (!status.ok()) co_return status.status();
    if (!status->is_draining()) co_return absl::AbortedError(fmt::format("the drain of server {} was cancelled", name));
    const std::string progress = fmt::format("Server {}: {}", name, format_text(*status));
    if (progress != std::exchange(previous_progress, progress)) print_text(progress);
    if (status->is_drained()) co_return absl::OkStatus();
  }
}

Task<Status> assess_drain(Session session, admin::ServerSelection selection) {
  const Result<admin::DrainAssessment> assessment = co_await session.admin.assess_drain(std::move(selection));
  FEDPOOL_CO_RETURN_IF_ERROR(assessment.status());
  print_line("The drain of {} would move {} in {} of {} (dry run)",
             format_count(assessment->server_names.size(), "server"), format_size(assessment->used_bytes),
             format_count(assessment->grant_count, "grant"), format_count(assessment->pool_names.size(), "pool"));
  if (!assessment->warning.empty()) print_line("Warning: {}", assessment->warning);
  if (assessment->shortfalls.empty()) co_return absl::OkStatus();
  co_return absl::ResourceExhaustedError(fmt::format("the drain may not finish: the other servers are short of {}",
                                                     fmt::join(assessment->shortfalls, " and ")));
}

Task<Status> drain_servers(Session session) {
  const Result<admin::ServerSelection> selection = get_selection(session.arguments);
  if (!selection.ok()) co_return selection.status();
  const bool is_draining = !session.arguments.is_enabled("--cancel");
  const bool should_wait = session.arguments.is_enabled("--wait");
  if (should_wait && !is_draining) co_return absl::InvalidArgumentError("--wait and --cancel exclude each other");
  if (session.arguments.is_enabled("--dry-run")) {
    if (should_wait || !is_draining) co_return absl::InvalidArgumentError("--dry-run excludes --wait and --cancel");
    co_return co_await assess_drain(session, *selection);
  }
  const Result<std::vector<proto::ServerRef>> servers = co_await session.admin.set_drains(*selection, is_draining);
  if (!servers.ok()) co_return servers.status();
  for (const proto::ServerRef& server : *servers)
    print_line("Server {} is {}", server.name(), is_draining ? "draining" : "no longer draining");
  if (should_wait) {
    for (const proto::ServerRef& server : *servers)
      FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_until_drained(session, server));
  }
  co_return absl::OkStatus();
}

Task<Status> set_maintenance(Session session) {
  const Arguments& arguments = session.arguments;
  const Result<admin::ServerSelection> selection = get_selection(arguments);
  if (!selection.ok()) co_return selection.status();
  const bool is_dry_run = arguments.is_enabled("--dry-run");
  if (arguments.is_enabled("--cancel") == (arguments.contains("--duration") || is_dry_run)) {
    co_return absl::InvalidArgumentError("give either --duration or --cancel");
  }
  if (arguments.is_enabled("--cancel")) {
    co_return print_on_success(co_await session.admin.set_maintenance(*selection, {}), "Maintenance cancelled");
  }
  const Duration duration = arguments.get_duration("--duration");
  FEDPOOL_CO_RETURN_IF_ERROR(admin::validate_maintenance_duration(duration));
  const Result<std::vector<std::string>> effects = co_await session.admin.check_maintenance(*selection);
  if (!effects.ok()) co_return effects.status();
  if (!effects->empty()) print_text(format_text(*effects));
  const bool is_forced = arguments.is_enabled("--force");
  if (!is_forced) FEDPOOL_CO_RETURN_IF_ERROR(admin::refuse_harmful_maintenance(*effects));
  if (!is_dry_run) FEDPOOL_CO_RETURN_IF_ERROR(co_await session.admin.set_maintenance(*selection, duration, is_forced));
  if (effects->empty()) print_line("Every pool can serve reads and writes without these servers");
  if (!is_dry_run) print_line("Maintenance ends in {}", format_duration(duration));
  co_return absl::OkStatus();
}

Task<Status> remove_servers(Session session) {
  const Result<admin::ServerSelection> selection = get_selection(session.arguments);
  if (!selection.ok()) co_return selection.status();
  const Result<std::vector<admin::ServerRemoval>> removals = co_await session.admin.remove_selection(*selection);
  if (!removals.ok()) co_return removals.status();
  for (const admin::ServerRemoval& removal : *removals) {
    if (!removal.is_successor_running) {
      print_line("Server {} removed", removal.name);
      continue;
    }
    for (const ServerId server_id : removal.server_ids) {
      print_line("Former disk {:016x} of server {} removed; the server still runs, so keep its present disk",
                 to_number(server_id), removal.name);
    }
  }
  co_return absl::OkStatus();
}

Task<Status> confirm_servers(Session session) {
  const std::vector<std::string> names = session.arguments.get_items("NAME");
  if (names.empty() != session.arguments.is_enabled("--all")) {
    co_return absl::InvalidArgumentError("give either NAME or --all");
  }
  if (names.empty()) {
    const Result<size_t> server_count = co_await session.admin.confirm_running_servers();
    if (server_count.ok()) print_line("Running servers confirmed: {}", *server_count);
    co_return server_count.status();
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await session.admin.confirm_servers(names));
  for (const std::string& name : names) print_line("Server {} confirmed", name);
  co_return absl::OkStatus();
}

}  // namespace

CommandGroup make_server_commands() {
  const Parameter names{.name = "NAME", .type = ValueType::kNameList, .help = "Names or IDs of servers"};
  const Parameter host{.name = "--host",
                       .type = ValueType::kName,
                       .help = "Select every server of this host; with --rack, only those in that rack",
                       .value_name = "HOST"};
  const Parameter rack{
      .name = "--rack", .type = ValueType::kName, .help = "Select every server of this rack", .value_name = "RACK"};
  return {
      "server",
      "Run, list, drain, confirm and remove servers",
      {make_server_run_command(),
       {.name = "list",
        .summary = "List the servers and their granted resources",
        .parameters = {make_json_parameter()},
        .run = run_in_session<list_servers>},
       {.name = "drain",
        .summary = "Move all data off servers, a host or a rack",
        .details = "Returns once the drain is recorded. A drain never lowers the number of copies.",
        .example = "server-7 --wait",
        .parameters = {names,
                       host,
                       rack,
                       {.name = "--dry-run",
                        .help = "Only show what would move; exit 1 if the other servers lack room"},
                       {.name = "--wait", .help = "Show the progress until the server is empty"},
                       {.name = "--cancel", .help = "Let the server accept data again"}},
        .run = run_in_session<drain_servers>},
       {.name = "maintenance",
        .summary = "Let servers, a host or a rack stop for a while without a rebuild of their data",
        .details = "First checks that every pool can serve reads and writes without them. Data still moves if a write "
                   "quorum or standby space is at risk, and when the time is over. Repeat the command to extend it.",
        .example = "--rack rack-4 --duration 15min",
        .parameters = {names,
                       host,
                       rack,
                       {.name = "--duration",
                        .type = ValueType::kDuration,
                        .help = "How long the servers may be stopped; at most 24h"},
                       {.name = "--cancel", .help = "End the maintenance now"},
                       {.name = "--dry-run", .help = "Only check the pools"},
                       {.name = "--force", .help = "Start even if a pool would lose reads or writes"}},
        .run = run_in_session<set_maintenance>},
       {.name = "confirm",
        .summary = "Assert that a server's disk was not restored from a copy or cloned",
        .details = "After a reboot, a server cannot tell whether its disk is old, or at another address or host "
                   "whether it is a clone. Its pools may wait for absent servers to prove it. This ends the wait and "
                   "destroys nothing. It holds only for the running process. Confirming a restored disk, or a clone "
                   "whose original can still run, can roll back acknowledged writes.",
        .example = "--all",
        .parameters = {{.name = "NAME", .type = ValueType::kNameList, .help = "Names or IDs of running servers"},
                       {.name = "--all", .help = "Confirm every running server"}},
        .run = run_in_session<confirm_servers>},
       {.name = "remove",
        .summary = "Replace an absent or drained server at once, and forget it",
        .details =
            "Starts its repairs and changes no quorum. If the server returns, it is drained and then exits. A pool "
            "that has lost a majority needs 'fedpool cluster recover' afterwards. A server that is running must be "
            "drained first. If the server has returned with an empty disk, only its former identity is removed.",
        .parameters = {names, host, rack},
        .run = run_in_session<remove_servers>}}};
}

}  // namespace fedpool::cli
