#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <list>
#include <variant>

#include "admin/http_api.h"
#include "admin/previous_credential.h"
#include "admin/removal_policy.h"
#include "base/log.h"
#include "base/names.h"
#include "cli/cluster_access.h"
#include "cli/commands.h"
#include "cli/files.h"
#include "cli/gateway_identity.h"
#include "cli/key_commands.h"
#include "cli/key_program.h"
#include "cli/local_addresses.h"
#include "cli/peer_cache.h"
#include "cli/pool_sockets.h"
#include "cli/service_manager.h"
#include "cli/session.h"
#include "cli/vhost_sockets.h"
#include "cli/volume_router.h"
#include "client/cluster_catalog.h"
#include "nbd/server.h"
#include "runtime/thread_mailbox.h"
#include "vhost/server.h"

namespace fedpool::cli {
namespace {

using Mailbox = ThreadMailbox<std::variant<nbd::TransferredConnection, vhost::SocketEvent>>;

constexpr Duration kShutdownTimeout = 5s;
constexpr unsigned kMaxDefaultThreadCount = 16;
// Three quarters of an address space of 47 bits.
constexpr uint64_t kMappedGuestBytes = uint64_t{3} << 45;

Task<Status> serve_http(Session session, const traffic::GatewayStages& stages) {
  membership::FleetClient fleet(session.runtime, session.endpoint, session.arguments.get_items("--join"));
  admin::PreviousCredential previous_credential(session.runtime, fleet, session.secret);
  admin::StatusCache cache(session.runtime, session.admin);
  const std::unique_ptr<KeyProgram> keys = KeyProgram::create(session.runtime, session.arguments);
  admin::HttpServer server(session.runtime, [&](admin::HttpRequest request) {
    return admin::handle_http_request(session.admin, cache, session.secret, std::move(request),
                                      previous_credential.find_key(), stages, keys.get());
  });
  const Address address = session.arguments.get_text("--http-listen");
  FEDPOOL_CO_RETURN_IF_ERROR(server.listen(address));
  log_info("serving the dashboard, API and metrics at http://{}; 'fedpool secret token' prints the token", address);
  notify_service_manager("READY=1");
  co_await session.runtime.wait_for_termination_signal();
  co_return absl::OkStatus();
}

Task<Status> remove_silent_servers(Session session) {
  admin::RemovalPolicy policy(session.runtime, session.admin, session.arguments.get_duration("--remove-servers-after"));
  TaskScope checks;
  checks.spawn(policy.run_checks());
  co_await session.runtime.wait_for_termination_signal();
  co_return absl::OkStatus();
}

Task<Status> prune_keys(Session session) {
  const std::unique_ptr<KeyProgram> keys = KeyProgram::create(session.runtime, session.arguments);
  TaskScope tasks;
  tasks.spawn(prune_keys_periodically(session, *keys));
  co_await session.runtime.wait_for_termination_signal();
  co_return absl::OkStatus();
}

// If the process has reached its limit of tasks, calls `handle_failure`, and returns a future with that error.
std::future<Status> start_async(auto function, auto handle_failure) {
  try {
    return std::async(std::launch::async, std::move(function));
  } catch (const std::system_error& error) {
    handle_failure();
    return std::async(std::launch::deferred,
                      [code = error.code().value()] { return absl::ErrnoToStatus(code, "cannot start a thread"); });
  }
}

// Runs `function` with its own event loop and links. Its failure stops the process.
std::future<Status> start_thread(const Session& parent, std::function<Task<Status>(Session)> function,
                                 rpc::PeerIdentity identity) {
  const auto stop_process = [] { kill(getpid(), SIGTERM); };
  return start_async(
      [&arguments = parent.arguments, known_servers = parent.endpoint.get_known_servers(),
       function = std::move(function), identity = std::move(identity), stop_process] {
        Status status = run_session(arguments, function, identity, known_servers);
        if (!status.ok()) stop_process();
        return status;
      },
      stop_process);
}

rpc::PeerIdentity make_gateway_identity(const Arguments& arguments) {
  return {.name = arguments.get_text("--name"), .is_gateway = true};
}

// A quarter of the process's limit stays for its links, listeners and key programs. Each connection can also hold input
// beyond --memory-limit, which the bound by the host's memory keeps to less than half of that memory.
uint64_t get_client_descriptor_count() {
  constexpr uint64_t kHostBytesPerDescriptor = 2 * kMiB;
  constexpr uint64_t kMinCountByMemory = 8192;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const uint64_t host_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return std::min(limit.rlim_cur / 4 * 3, std::max(kMinCountByMemory, host_bytes / kHostBytesPerDescriptor));
}

// With the known servers, all that the threads share. Otherwise each is a gateway of its own to the cluster.
struct PoolLimits {
  traffic::BudgetRegistry budgets;
  traffic::GatewayStages stages;
  SharedRegistry<std::string, nbd::Usage> usage_by_pool;
  std::shared_ptr<nbd::Usage> gateway_usage = std::make_shared<nbd::Usage>();
  PoolQuota descriptor_quota{get_client_descriptor_count()};
  PoolQuota mapping_quota{kMappedGuestBytes};
  uint64_t persistent_id = 0;
  std::shared_ptr<nbd::ShortNameTable> short_names;
};

nbd::ServerOptions make_server_options(const Arguments& arguments, const PoolLimits& limits,
                                       const directory::DirectoryClient& directory,
                                       nbd::RouteFunction route_export = nullptr) {
  return {.memory_limit_bytes = arguments.get_number("--memory-limit"),
          .gateway_usage = limits.gateway_usage,
          .usage_by_pool = limits.usage_by_pool,
          .descriptor_quota = limits.descriptor_quota,
          .mapping_quota = limits.mapping_quota,
          .serial_poll_duration = arguments.get_duration("--serial-poll"),
          .route_export = std::move(route_export),
          .short_names = limits.short_names,
          .get_cluster_id = [&directory] { return directory.get_cluster_id(); }};
}

// The NBD and vhost-user servers of one thread.
struct VolumeService {
  VolumeService(const Session& session, const PoolLimits& limits, nbd::RouteFunction route_export = nullptr)
      : runtime(session.runtime),
        directory(runtime, session.endpoint, session.arguments.get_items("--join")),
        keys(KeyProgram::create(runtime, session.arguments)),
        catalog(client::make_volume_catalog(runtime, session.endpoint, directory,
                                            {.budgets = limits.budgets,
                                             .requires_volume_id = session.arguments.is_enabled("--require-volume-id"),
                                             .stages = limits.stages,
                                             .key_service = keys.get(),
                                             .persistent_id = limits.persistent_id})),
        nbd_server(nbd::create_server(
            runtime, *catalog, make_server_options(session.arguments, limits, directory, std::move(route_export)))),
        vhost_server(std::make_unique<vhost::Server>(runtime, *catalog, *nbd_server,
                                                     make_server_options(session.arguments, limits, directory))) {
    runtime.enable_clock_cache();
  }

  // Serves until SIGTERM.
  Task<> serve_connections(Mailbox& mailbox) {
    TaskScope adoption;
    adoption.spawn(adopt_connections(mailbox));
    co_await runtime.wait_for_termination_signal();
    adoption.cancel_all();
    pool_sockets.reset();
    vhost_server.reset();
    co_await nbd_server->shut_down(kShutdownTimeout);
    co_await catalog->flush_usage();
  }

  Task<> adopt_connections(Mailbox& mailbox) {
    while (true) {
      for (auto& message : co_await mailbox.receive_messages(runtime)) {
        if (auto* event = std::get_if<vhost::SocketEvent>(&message)) {
          vhost_server->handle_event(std::move(*event));
        } else {
          nbd_server->adopt_connection(std::get<nbd::TransferredConnection>(std::move(message)));
        }
        co_await sleep_for(runtime, 1us);  // Requests run between the connections of a burst.
      }
    }
  }

  LinuxRuntime& runtime;
  directory::DirectoryClient directory;
  std::unique_ptr<KeyProgram> keys;
  std::unique_ptr<client::VolumeCatalog> catalog;
  std::unique_ptr<nbd::Server> nbd_server;
  std::unique_ptr<vhost::Server> vhost_server;
  std::optional<PoolSockets> pool_sockets;
};

Task<Status> serve_transferred_connections(Session session, const PoolLimits& limits, Mailbox& mailbox) {
  VolumeService service(session, limits);
  co_await service.serve_connections(mailbox);
  co_return absl::OkStatus();
}

// Returns the thread once its sockets listen, or the cause of its failure.
Result<std::future<Status>> start_vhost_listeners(const Arguments& arguments, VolumeRouter& router,
                                                  std::vector<Mailbox>& mailboxes) {
  const auto deliver_event = [&router, &mailboxes](vhost::SocketEvent event) {
    Mailbox& mailbox = mailboxes[router.get_thread_index(event.attachment->name)];
    mailbox.send_message(std::move(event));
  };
  const auto readiness = std::make_shared<std::promise<bool>>();
  std::future<bool> is_ready = readiness->get_future();
  const auto report_failure = [readiness] { readiness->set_value(false); };
  auto thread = start_async(
      [&arguments, deliver_event, readiness, report_failure] {
        Status status = run_vhost_listeners(arguments, deliver_event, [&] { readiness->set_value(true); });
        if (!status.ok()) report_failure();
        return status;
      },
      report_failure);
  if (!is_ready.get()) return thread.get();
  return thread;
}

Task<Status> serve_volumes(size_t pool_thread_count, Session session) {
  const Arguments& arguments = session.arguments;
  if (arguments.contains("--remove-servers-after") && session.secret.get_subject())
    co_return absl::InvalidArgumentError(
        "--remove-servers-after requires the cluster secret, not a gateway credential");
  if (const Status status = validate_name(session.endpoint.get_local_name()); !status.ok())
    co_return absl::InvalidArgumentError("the host name is no valid name of a gateway; set --name: " +
                                         get_message(status));
  const Task<> termination = session.runtime.wait_for_termination_signal();  // Blocks the signals for all threads.
  std::vector<Mailbox> mailboxes(arguments.get_number("--threads"));         // The last is this thread's.
  if (!std::ranges::all_of(mailboxes, &Mailbox::is_open))
    co_return absl::ErrnoToStatus(errno, "cannot create an eventfd");
  VolumeRouter router(mailboxes.size(), pool_thread_count);
  const Result<GatewayIdentity> identity =
      load_gateway_identity(get_state_directory(arguments), session.endpoint.get_local_name());
  if (!identity.ok()) {
    if (arguments.contains("--state-dir")) co_return identity.status();
    log_warning("exclusive volumes do not exclude another gateway of this name; set --state-dir: {}",
                get_message(identity.status()));
  }
  const auto short_names = identity.ok() ? load_short_names(*identity) : identity.status();
  if (!short_names.ok())
    log_warning("a client that reconnects with a short name may reach a later volume: {}",
                get_message(short_names.status()));
  const PoolLimits limits{.persistent_id = identity.ok() ? identity->persistent_id : 0,
                          .short_names = short_names.value_or(nullptr)};
  VolumeService service(session, limits, [&](const ExportName& name) -> nbd::TransferFunction {
    Mailbox* const mailbox = &mailboxes[router.get_thread_index(name)];
    if (mailbox == &mailboxes.back()) return nullptr;
    return std::bind_front(&Mailbox::send_message, mailbox);
  });
  for (const auto& [flag, prefix] : {std::pair("--nbd-listen", ""), std::pair("--nbd-socket", "unix:")}) {
    if (!arguments.contains(flag)) continue;
    const Result<Address> address = service.nbd_server->listen(prefix + arguments.get_text(flag));
    if (!address.ok()) co_return address.status();
    log_info("serving NBD at {}", *address);
  }
  if (arguments.contains("--nbd-socket-dir")) {
    service.pool_sockets.emplace(session.runtime, arguments, service.directory, *service.nbd_server);
    FEDPOOL_CO_RETURN_IF_ERROR(service.pool_sockets->start_polling());
  }
  if (arguments.contains("--nbd-socket-group") && arguments.contains("--nbd-socket")) {
    FEDPOOL_CO_RETURN_IF_ERROR(
        grant_group_access(arguments.get_text("--nbd-socket"), arguments.get_text("--nbd-socket-group")));
  }

  Result<std::future<Status>> listener_thread = start_vhost_listeners(arguments, router, mailboxes);
  FEDPOOL_CO_RETURN_IF_ERROR(listener_thread.status());
  std::list<std::future<Status>> threads;
  threads.push_back(*std::move(listener_thread));
  for (Mailbox& mailbox : std::span(mailboxes).first(mailboxes.size() - 1)) {
    threads.push_back(start_thread(
        session, [&limits, &mailbox](Session own) { return serve_transferred_connections(own, limits, mailbox); },
        make_gateway_identity(arguments)));
  }
  if (arguments.contains("--remove-servers-after")) {
    threads.push_back(
        start_thread(session, remove_silent_servers, {.name = arguments.get_text("--name"), .is_gateway_api = true}));
  }
  if (service.keys) {
    threads.push_back(
        start_thread(session, prune_keys, {.name = arguments.get_text("--name"), .is_gateway_api = true}));
  }
  // HTTP has its own thread, so that a listing of a large fleet does not delay block I/O.
  if (arguments.contains("--http-listen")) {
    threads.push_back(start_thread(session, [&limits](Session own) { return serve_http(own, limits.stages); },
                                   {.name = arguments.get_text("--name"), .is_gateway_api = true}));
  } else {
    notify_service_manager("READY=1");
  }

  TaskScope tasks;
  tasks.spawn(follow_cluster_servers(session));
  co_await service.serve_connections(mailboxes.back());
  Status status;
  for (std::future<Status>& thread : threads) status.Update(thread.get());
  co_return status;
}

Status run_gateway(const Arguments& given_arguments) {
  std::signal(SIGHUP, SIG_IGN);
  Arguments arguments = given_arguments;
  const auto contains_any = [&](std::initializer_list<const char*> flags) {
    return std::ranges::any_of(flags, [&](const char* flag) { return arguments.contains(flag); });
  };
  if (!contains_any(
          {"--nbd-socket", "--nbd-socket-dir", "--nbd-listen", "--http-listen", "--vhost-user", "--state-dir"})) {
    return absl::InvalidArgumentError(
        "missing --nbd-socket, --nbd-socket-dir, --nbd-listen, --vhost-user, --state-dir or --http-listen");
  }
  if (arguments.contains("--nbd-socket-group") && !contains_any({"--nbd-socket", "--nbd-socket-dir"})) {
    return absl::InvalidArgumentError("--nbd-socket-group requires --nbd-socket or --nbd-socket-dir");
  }
  if (arguments.contains("--pool-group-prefix") && !arguments.contains("--nbd-socket-dir")) {
    return absl::InvalidArgumentError("--pool-group-prefix requires --nbd-socket-dir");
  }
  const unsigned core_count = std::clamp(std::thread::hardware_concurrency(), 1U, kMaxDefaultThreadCount);
  const size_t pool_thread_count =
      arguments.contains("--threads") ? arguments.get_number("--threads") : std::max(core_count / 4, 1U);
  // Pools that share a thread are late together (journal/threads-per-pool.md).
  arguments.set_default("--threads", {.number = core_count});
  // A fourth takes another core and gains nothing (journal/threads-per-volume.md).
  arguments.set_default("--io-threads", {.number = std::min(core_count / 4, 3U)});
  arguments.set_default("--name", {.text = get_host_name()});
  rpc::KnownServers known_servers;
  return run_session(arguments, std::bind_front(serve_volumes, pool_thread_count), make_gateway_identity(arguments),
                     &known_servers);
}

}  // namespace

Command make_gateway_run_command() {
  return {
      .name = "run",
      .summary = "Serve volumes over vhost-user and NBD, and the dashboard over HTTP",
      .details =
          "Run one on each host that uses volumes; it stores only its identifier, its attachments and a cache of "
          "server addresses. "
          "Stays in the foreground, logs to standard error and stops cleanly on SIGTERM.",
      .example = "--nbd-socket /run/fedpool/nbd.sock --http-listen 127.0.0.1:7080",
      .parameters =
          {{.name = "--name",
            .type = ValueType::kName,
            .help = "Name of this gateway, unless its credential has one [default: HOSTNAME]"},
           {.name = "--nbd-socket",
            .type = ValueType::kPath,
            .help = "Unix socket (mode 0600) that exports every volume as POOL/VOLUME/ID"},
           {.name = "--nbd-socket-dir",
            .type = ValueType::kPath,
            .help = "Directory with a Unix socket POOL.sock (mode 0600) for each pool, which exports only that pool",
            .value_name = "DIR"},
           {.name = "--pool-group-prefix",
            .type = ValueType::kName,
            .help = "Give each POOL.sock to the group PREFIXPOOL instead of --nbd-socket-group, once that exists",
            .value_name = "PREFIX"},
           {.name = "--nbd-socket-group",
            .type = ValueType::kName,
            .help = "Let this group open the NBD sockets too; the gateway's user must be a member",
            .value_name = "GROUP"},
           {.name = "--nbd-listen",
            .type = ValueType::kAddress,
            .help = "TCP address for NBD; requires TLS with a key from 'fedpool credential issue'"},
           {.name = "--vhost-user",
            .type = ValueType::kAttachmentList,
            .help = "Serve a volume to a virtual machine on a vhost-user-blk socket (mode 0600); repeatable"},
           {.name = "--vhost-user-group",
            .type = ValueType::kName,
            .help = "Let this group open the vhost-user sockets too; the gateway's user must be a member",
            .value_name = "GROUP"},
           make_state_directory_parameter(),
           make_key_command_parameter(/*is_required=*/false),
           {.name = "--require-volume-id",
            .help = "Refuse the short export name POOL/VOLUME, which also matches a later volume of that name"},
           {.name = "--http-listen",
            .type = ValueType::kAddress,
            .help = "Address for the dashboard, API and metrics; requires the token from 'fedpool secret "
                    "token', and is not encrypted"},
           // Keeps dead servers from accumulating without an operator. It is off because a removed server can rejoin
           // only with an empty disk; turn it on if failed hardware is replaced anyway
           // (journal/unattended-operation.md).
           {.name = "--remove-servers-after",
            .type = ValueType::kDuration,
            .help = "Remove each server that has been down for this long and holds nothing, such as 24h; requires the "
                    "cluster secret [default: never]"},
           {.name = "--peer-cache",
            .type = ValueType::kPath,
            .help = "File of server addresses for a start at which no --join address answers [default: in "
                    "~/.cache/fedpool, or /var/cache/fedpool for the service]"},
           {.name = "--threads",
            .type = ValueType::kCount,
            .help = "Threads for block I/O; each volume is served by one [default: one per core, up to 16, of which a "
                    "pool uses a quarter]",
            .max_count = 256},
           {.name = "--io-threads",
            .type = ValueType::kCount,
            .help = "Further threads that send, receive and encrypt for each of those while requests "
                    "saturate it [default: a quarter of the cores, up to 3]",
            .max_count = 16,
            .allows_zero = true},
           {.name = "--memory-limit",
            .type = ValueType::kSize,
            .help = "Memory for the unanswered requests and unsent replies of all clients",
            .default_value = "1GiB"},
           {.name = "--serial-poll",
            .type = ValueType::kDuration,
            .help = "Poll for this long after each request of a client that sends one at a time, at "
                    "intervals below half of this; 0 saves CPU time",
            .default_value = "2ms",
            .allows_zero = true},
           make_link_rate_parameter(),
           // Polling saves two wake-ups per request for clients with concurrent requests too. It is off
           // because it takes a core per busy volume from the tenants' host; turn it on if that host has
           // cores to spare (journal/polling.md).
           make_busy_poll_parameter("0")},
      .run = run_gateway};
}

}  // namespace fedpool::cli
