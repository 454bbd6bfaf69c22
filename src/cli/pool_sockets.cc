#include "cli/pool_sockets.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/log.h"
#include "runtime/linux/socket_network.h"

namespace fedpool::cli {
namespace {

constexpr Duration kMinPollInterval = 1s;
// Bounds the load of each gateway on the directory.
constexpr Duration kPollIntervalPerPool = 5ms;

}  // namespace

Status PoolSockets::start_polling() {
  const std::string path = arguments_.get_text("--nbd-socket-dir");
  const bool is_new = access(path.c_str(), F_OK) != 0;
  FEDPOOL_RETURN_IF_ERROR(make_directory(path));
  // The umask of the service would keep the groups from their sockets.
  const bool has_groups = arguments_.contains("--pool-group-prefix") || arguments_.contains("--nbd-socket-group");
  if (is_new && has_groups && chmod(path.c_str(), 0711) != 0)
    return absl::ErrnoToStatus(errno, "cannot set the mode of " + path);
  if (access(path.c_str(), W_OK | X_OK) != 0) return absl::ErrnoToStatus(errno, "cannot create sockets in " + path);
  log_info("serving NBD at {}/POOL.sock", path);
  tasks_.spawn(poll_pools());
  return absl::OkStatus();
}

Task<> PoolSockets::poll_pools() {
  while (true) {
    // A restarted gateway needs its sockets even without a directory. The search of the fleet is too costly to repeat.
    Result<std::vector<proto::PoolRef>> pools =
        co_await directory_.list_pools(/*accepts_partial_list=*/sockets_.empty());
    if (pools.ok()) co_await update_sockets(*std::move(pools));
    const Duration interval = kMinPollInterval + kPollIntervalPerPool * static_cast<int64_t>(sockets_.size());
    co_await sleep_for(runtime_, runtime_.get_random().add_jitter(interval));
  }
}

Task<> PoolSockets::update_sockets(std::vector<proto::PoolRef> pools) {
  std::map<std::string, PoolId> listed_ids;
  for (const proto::PoolRef& pool : pools) listed_ids[pool.name()] = PoolId{pool.pool_id()};
  // A listing may be stale, so only a lookup removes a socket.
  for (auto entry = sockets_.begin(); entry != sockets_.end();) {
    const auto& [name, socket] = *entry;
    bool is_deleted = false;
    if (const auto listed = listed_ids.find(name); listed == listed_ids.end() || listed->second != socket.pool_id) {
      const Result<proto::PoolRef> pool = co_await directory_.find_pool(name);
      is_deleted = pool.ok() ? PoolId{pool->pool_id()} != socket.pool_id : absl::IsNotFound(pool.status());
    }
    entry = is_deleted ? sockets_.erase(entry) : std::next(entry);
  }
  for (auto& [name, pool_id] : listed_ids) {
    if (pool_id == PoolId{} && !sockets_.contains(name)) {
      const Result<proto::PoolLayout> layout = co_await directory_.fetch_layout(name);
      if (!layout.ok()) continue;
      pool_id = PoolId{layout->pool_id()};
    }
    Socket& socket = sockets_.try_emplace(name, pool_id).first->second;
    if (socket.listener) continue;
    const Result<std::optional<Group>> group = co_await find_socket_group(name);
    const std::string failure = get_message(group.ok() ? listen(name, *group, socket) : group.status());
    if (std::exchange(socket.failure, failure) != failure && !failure.empty())
      log_warning("pool {} has no socket: {}", name, failure);
    co_await sleep_for(runtime_, 1us);  // Requests run between the sockets of many pools.
  }
}

Task<Result<std::optional<Group>>> PoolSockets::find_socket_group(std::string pool_name) {
  const bool has_prefix = arguments_.contains("--pool-group-prefix");
  if (!has_prefix && !arguments_.contains("--nbd-socket-group")) co_return std::optional<Group>();
  const std::string group_name =
      has_prefix ? arguments_.get_text("--pool-group-prefix") + pool_name : arguments_.get_text("--nbd-socket-group");
  const auto group = std::make_shared<Result<Group>>();
  const std::function<Status()> look_up = [group, group_name] { return (*group = find_group(group_name)).status(); };
  FEDPOOL_CO_RETURN_IF_ERROR(co_await group_lookups_.run_function(look_up));
  co_return std::optional(**group);
}

Status PoolSockets::listen(const std::string& pool_name, const std::optional<Group>& group, Socket& socket) {
  const std::string path = std::filesystem::path(arguments_.get_text("--nbd-socket-dir")) / (pool_name + ".sock");
  // listen() would wait for the exit of a predecessor, on the thread that serves I/O. The next poll repeats this.
  FEDPOOL_RETURN_IF_ERROR(free_unix_socket_path(path));
  auto listener = runtime_.get_network().listen(
      "unix:" + path, [this, pool = nbd::PermittedPool{pool_name, socket.pool_id}](std::unique_ptr<Stream> stream) {
        server_.add_pool_connection(std::move(stream), pool);
      });
  FEDPOOL_RETURN_IF_ERROR(listener.status());
  refuse_passed_descriptors(**listener);
  if (group) FEDPOOL_RETURN_IF_ERROR(grant_group_access(path, *group));
  socket.listener = *std::move(listener);
  return absl::OkStatus();
}

}  // namespace fedpool::cli
