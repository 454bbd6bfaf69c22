#include "cli/commands.h"
#include "cli/session.h"
#include "runtime/condition.h"

namespace fedpool::cli {
namespace {

constexpr Duration kDrainPollInterval = 1s;

Task<Status> list_servers(Session session) { co_return session.print_result(co_await session.admin.list_servers()); }

Task<Status> wait_until_drained(Session session, std::string name) {
  for (std::string previous_progress;; co_await sleep_for(session.runtime, kDrainPollInterval)) {
    const Result<admin::DrainStatus> status = co_await session.admin.get_drain_status(name);
    if (!status.ok()) co_return status.status();
    if (!status->is_draining()) co_return absl::AbortedError(fmt::format("the drain of server {} was cancelled", name));
    const std::string progress = fmt::format("Server {}: {}", name, format_text(*status));
    if (progress != std::exchange(previous_progress, progress)) print_text(progress);
    if (status->is_drained()) co_return absl::OkStatus();
  }
}

Task<Status> drain_servers(Session session) {
  const std::vector<std::string> names = session.arguments.get_items("NAME");
  const bool is_draining = !session.arguments.is_enabled("--cancel");
  const bool should_wait = session.arguments.is_enabled("--wait");
  if (should_wait && !is_draining) co_return absl::InvalidArgumentError("--wait and --cancel exclude each other");
  // A mistyped name must not leave the servers before it changed.
  for (size_t index = 1; index < names.size(); ++index) {
    FEDPOOL_CO_RETURN_IF_ERROR((co_await session.admin.get_drain_status(names[index])).status());
  }
  for (const std::string& name : names) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await session.admin.set_drain(name, is_draining));
    print_line("Server {} is {}", name, is_draining ? "draining" : "no longer draining");
  }
  if (should_wait) {
    for (const std::string& name : names) FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_until_drained(session, name));
  }
  co_return absl::OkStatus();
}

Task<Status> remove_servers(Session session) {
  const std::vector<std::string> names = session.arguments.get_items("NAME");
  FEDPOOL_CO_RETURN_IF_ERROR(co_await session.admin.remove_servers(names));
  for (const std::string& name : names) print_line("Server {} removed", name);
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
  const Parameter names{
      .name = "NAME", .type = ValueType::kNameList, .help = "Names or IDs of servers", .is_required = true};
  return {
      "server",
      "Run, list, drain, confirm and remove servers",
      {make_server_run_command(),
       {.name = "list",
        .summary = "List the servers and their granted resources",
        .parameters = {make_json_parameter()},
        .run = run_in_session<list_servers>},
       {.name = "drain",
        .summary = "Move all data off a server",
        .details = "Returns once the drain is recorded. A drain never lowers the number of copies.",
        .example = "server-7 --wait",
        .parameters = {names,
                       {.name = "--wait", .help = "Show the progress until the server is empty"},
                       {.name = "--cancel", .help = "Let the server accept data again"}},
        .run = run_in_session<drain_servers>},
       {.name = "confirm",
        .summary = "Assert that a server's disk was not restored from a copy",
        .details = "After a reboot, a server cannot tell whether its disk is old, and its pools may wait for absent "
                   "servers to prove it. This ends the wait and destroys nothing. It holds until the next reboot. "
                   "Confirming a restored disk can roll back acknowledged writes.",
        .example = "--all",
        .parameters = {{.name = "NAME", .type = ValueType::kNameList, .help = "Names or IDs of running servers"},
                       {.name = "--all", .help = "Confirm every running server"}},
        .run = run_in_session<confirm_servers>},
       {.name = "remove",
        .summary = "Declare that a server and its disk are permanently gone",
        .details = "Its pools stop waiting for it, and those that have lost a majority continue from the surviving "
                   "copies. The disk can never rejoin. "
                   "A server that is running must be drained first. If the server has returned with an empty disk, "
                   "only its former identity is removed.",
        .parameters = {names},
        .run = run_in_session<remove_servers>}}};
}

}  // namespace fedpool::cli
