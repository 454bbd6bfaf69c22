#include <unistd.h>

#include "admin/fleet_summary.h"
#include "base/log.h"
#include "cli/commands.h"
#include "cli/session.h"
#include "runtime/condition.h"

namespace fedpool::cli {
namespace {

constexpr int kExitDegraded = 3;
constexpr int kExitUnavailable = 4;
constexpr Duration kWatchInterval = 1s;
constexpr const char* kClearScreen = "\033[H\033[2J";

Task<Status> initialize_cluster(Session session) {
  const Result<directory::InitResult> result = co_await session.admin.initialize_cluster();
  if (result.ok()) {
    print_line("Cluster {:016x} {}", result->cluster.cluster_id(),
               result->is_new ? "initialized" : "is already initialized");
  }
  co_return result.status();
}

Task<Status> show_status(Session session) {
  const auto detail = session.arguments.is_enabled("--json") ? admin::PoolDetail::kFull : admin::PoolDetail::kSummary;
  if (!session.arguments.is_enabled("--watch")) {
    const Result<admin::ClusterStatus> status = co_await session.admin.get_cluster_status(detail);
    FEDPOOL_CO_RETURN_IF_ERROR(session.print_result(status));
    const proto::PoolState state = admin::get_cluster_state(*status);
    if (!session.arguments.is_enabled("--check") || state == proto::POOL_STATE_HEALTHY) co_return absl::OkStatus();
    co_return state == proto::POOL_STATE_DEGRADED ? make_exit_status(kExitDegraded, "the cluster is degraded")
                                                  : make_exit_status(kExitUnavailable, "a pool is unavailable");
  }
  if (session.arguments.is_enabled("--check"))
    co_return absl::InvalidArgumentError("--check and --watch exclude each other");
  for (bool is_first = true;; is_first = false) {
    const TimePoint next_refresh = session.runtime.get_time() + kWatchInterval;
    const Result<admin::ClusterStatus> status = co_await session.admin.get_cluster_status(detail);
    if (is_first && !status.ok()) co_return status.status();
    if (!session.arguments.is_enabled("--json")) print_text(isatty(STDOUT_FILENO) != 0 ? kClearScreen : "\n");
    if (!session.print_result(status).ok()) log_warning("{}; retrying", get_message(status.status()));
    co_await sleep_until(session.runtime, next_refresh);
  }
}

}  // namespace

CommandGroup make_cluster_commands() {
  return {
      "cluster",
      "Initialize, inspect and recover a cluster, or run one on this machine",
      {make_cluster_up_command(),
       make_cluster_down_command(),
       {.name = "init",
        .summary = "Initialize a new cluster",
        .details = "Run it once, after the first servers have started. Repeating it has no effect.",
        .run = run_in_session<initialize_cluster>},
       make_cluster_recover_command(),
       {.name = "status",
        .summary = "Summarize servers, headroom, pools and repairs",
        .parameters = {make_json_parameter(),
                       {.name = "--check",
                        .help = "Exit 3 if a pool is degraded or a server has failed, and 4 if a pool is unavailable"},
                       {.name = "--watch", .help = "Refresh every second; with --json, print one line each time"}},
        .run = run_in_session<show_status>}}};
}

}  // namespace fedpool::cli
