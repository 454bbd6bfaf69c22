#include <set>

#include "admin/api_tokens.h"
#include "base/quantity.h"
#include "cli/commands.h"
#include "cli/daemon_set.h"
#include "cli/files.h"
#include "cli/local_fleet.h"
#include "cli/session.h"
#include "rpc/secret_file.h"
#include "runtime/condition.h"

namespace fedpool::cli {
namespace {

constexpr Duration kReadyTimeout = 120s;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kConnectTimeout = 1s;

using NameSet = std::set<std::string>;

// Adds the servers that have exited because of `server remove` to `removed_names`. Any other exit is an error.
Status collect_exits(DaemonSet& daemons, NameSet& removed_names) {
  while (const std::optional<DaemonSet::Exit> exit = daemons.reap_exited_daemon()) {
    if (exit->last_log_line.find(kRemovalExitMessage) == std::string::npos) {
      return absl::InternalError(
          fmt::format("{} exited; {} ends with:\n{}", exit->name, exit->log_path.string(), exit->last_log_line));
    }
    removed_names.insert(exit->name);
  }
  return absl::OkStatus();
}

Task<Status> check_servers_are_listed(Session session, const LocalFleet& fleet, const NameSet& removed_names) {
  const Result<std::vector<proto::ServerRecord>> records = co_await session.admin.list_servers();
  if (!records.ok()) co_return records.status();
  std::set<Address> missing_addresses;
  for (size_t index = 0; index < fleet.get_settings().get_number("--servers"); ++index) {
    if (!removed_names.contains(fleet.get_server_name(index)))
      missing_addresses.insert(fleet.get_server_address(index));
  }
  for (const proto::ServerRecord& record : *records) {
    if (record.liveness() == proto::ServerRecord::ALIVE) missing_addresses.erase(record.server().address());
  }
  if (missing_addresses.empty()) co_return absl::OkStatus();
  co_return absl::UnavailableError(
      fmt::format("{} servers have not joined, among them {}", missing_addresses.size(), *missing_addresses.begin()));
}

// Returns OK once the fleet is ready, and otherwise what is missing.
Task<Status> advance_startup(Session session, const LocalFleet& fleet, const NameSet& removed_names) {
  FEDPOOL_CO_RETURN_IF_ERROR(co_await check_servers_are_listed(session, fleet, removed_names));
  if (!fleet.is_joining()) FEDPOOL_CO_RETURN_IF_ERROR((co_await session.admin.initialize_cluster()).status());
  for (const Address& address :
       {"unix:" + fleet.get_socket_path().string(), fleet.get_settings().get_text("--http-listen")}) {
    if (!address.empty()) {
      FEDPOOL_CO_RETURN_IF_ERROR((co_await session.runtime.get_network().connect(address, kConnectTimeout)).status());
    }
  }
  co_return absl::OkStatus();
}

Task<Status> start_fleet(Session session, const LocalFleet& fleet, DaemonSet& daemons, NameSet& removed_names) {
  // Detects a wrong --join or --secret-file before anything is saved.
  if (fleet.is_new() && fleet.is_joining()) {
    FEDPOOL_CO_RETURN_IF_ERROR((co_await session.admin.list_servers()).status());
  }
  FEDPOOL_CO_RETURN_IF_ERROR(fleet.save_settings());
  const std::vector<LocalFleet::Process> processes = fleet.list_processes();
  for (const TimePoint deadline = session.runtime.get_time() + kReadyTimeout;;) {
    // Repeated, because a process that was running at first may have been about to exit.
    for (const LocalFleet::Process& process : processes) {
      FEDPOOL_CO_RETURN_IF_ERROR(daemons.start_daemon(process.name, process.words));
    }
    co_await sleep_for(session.runtime, kPollInterval);
    const Status status = co_await advance_startup(session, fleet, removed_names);
    FEDPOOL_CO_RETURN_IF_ERROR(collect_exits(daemons, removed_names));
    if (status.ok()) co_return status;
    if (session.runtime.get_time() > deadline) {
      co_return absl::DeadlineExceededError(
          fmt::format("the cluster is not ready after {}: {}", format_duration(kReadyTimeout), get_message(status)));
    }
  }
}

void print_fleet_summary(const LocalFleet& fleet, const rpc::ClusterSecret& secret, const NameSet& removed_names) {
  const Arguments& settings = fleet.get_settings();
  print_line("{} servers in {} racks {}", settings.get_number("--servers") - removed_names.size(),
             settings.get_number("--racks"),
             fleet.is_joining() ? "have joined the cluster at " + settings.get_text("--join") : "are ready");
  for (const std::string& name : removed_names) {
    print_line("  Removed      {}; to add it as a new server, erase {}", name,
               quote_for_shell(fleet.get_directory() / "data" / name));
  }
  print_line("  Environment  . {}", quote_for_shell(fleet.get_directory() / "env"));
  print_line("  Volumes      nbd+unix:///POOL/VOLUME/ID?socket={}", fleet.get_socket_path().string());
  if (settings.contains("--http-listen")) {
    print_line("  Dashboard    http://{}/#token={}", settings.get_text("--http-listen"),
               admin::derive_token(secret.get_primary_key(), admin::Role::kReader));
  }
  print_line("  Stop         fedpool cluster down --dir {}", quote_for_shell(fleet.get_directory()));
}

Status start_local_cluster(const Arguments& arguments) {
  const Result<LocalFleet> fleet = LocalFleet::load_or_create(arguments);
  if (!fleet.ok()) return fleet.status();
  FEDPOOL_RETURN_IF_ERROR(make_directory(fleet->get_directory()));
  if (fleet->is_new() && !fleet->is_joining()) {
    Status status = rpc::create_secret_file(fleet->get_settings().get_text("--secret-file"));
    if (!status.ok() && !absl::IsAlreadyExists(status)) return status;
  }
  return run_session(fleet->make_client_arguments(), [&](Session session) -> Task<Status> {
    DaemonSet daemons(fleet->get_directory());
    NameSet removed_names;
    const Status status = co_await start_fleet(session, *fleet, daemons, removed_names);
    if (status.ok()) {
      print_fleet_summary(*fleet, session.secret, removed_names);
    } else {
      daemons.kill_started_daemons();
    }
    co_return status;
  });
}

Status stop_local_cluster(const Arguments& arguments) {
  const std::string directory = arguments.get_text("--dir");
  const Result<size_t> process_count = DaemonSet(directory).stop_all_daemons();
  if (process_count.ok()) print_line("Stopped {} processes; the data remains in {}", *process_count, directory);
  return process_count.status();
}

Parameter make_directory_parameter() {
  return {.name = "--dir",
          .type = ValueType::kPath,
          .help = "Directory for the disks, logs, secret and NBD socket",
          .is_required = true,
          .value_name = "DIR"};
}

}  // namespace

Command make_cluster_up_command() {
  std::vector<Parameter> parameters = LocalFleet::make_parameters();
  parameters.insert(parameters.begin(), make_directory_parameter());
  return {.name = "up",
          .summary = "Start a fleet and a gateway on this machine",
          .details =
              "Runs one background process per server, initializes the cluster, writes DIR/env and returns when it is "
              "ready. With --join, the servers join "
              "an existing cluster. On an existing DIR, it starts the processes that are not running, and a higher "
              "--servers adds servers.",
          .example = "--dir /tmp/fleet --servers 30 --racks 6",
          .parameters = parameters,
          .run = start_local_cluster,
          .reads_config_file = false};
}

Command make_cluster_down_command() {
  return {.name = "down",
          .summary = "Stop the processes of 'cluster up' and keep their data",
          .parameters = {make_directory_parameter()},
          .run = stop_local_cluster,
          .reads_config_file = false};
}

}  // namespace fedpool::cli
