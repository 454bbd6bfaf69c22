#include "model_server.h"
#include "replication/config_transitions.h"
#include "runtime/condition.h"

namespace fedpool::scale {
namespace {

constexpr uint64_t kPieceBytes = 64 * kMiB;
constexpr Duration kFetchTimeout = 1s;

}  // namespace

// Every shard is full. Under each new config, a replica asks a complete peer for the bytes that it lacks, a piece at a
// time. A piece occupies the repair share of the source's device and of its own.
class ModelReplicaHost final : public replication::ReplicaHost {
 public:
  explicit ModelReplicaHost(ModelServer& server) : server_(server) { server.replica_host = this; }
  ~ModelReplicaHost() override { server_.replica_host = nullptr; }

  void add_replica(PoolId /*pool_id*/, GrantId grant_id, uint64_t capacity_bytes) override {
    replicas_.try_emplace(grant_id, capacity_bytes, Condition(server_));
  }

  Task<> remove_replica(GrantId grant_id) override {
    replicas_.erase(grant_id);
    server_.disk.replica_bytes.erase(grant_id);
    co_return;
  }

  void apply_config(const proto::ShardConfig& config) override {
    for (const auto* members : {&config.replicas(), &config.next_replicas(), &config.standbys()}) {
      for (const proto::ShardMember& member : *members) {
        if (Incarnation{member.incarnation()} != server_.instance->get_incarnation()) continue;
        apply_member_config(GrantId{member.grant_id()}, config, member.joined_number(), members == &config.standbys());
      }
    }
  }

  void set_volumes(PoolId /*pool_id*/, std::vector<VolumeId> /*volume_ids*/, VolumeId /*next_volume_id*/) override {}
  void set_standby_capacity(uint64_t /*capacity_bytes*/) override {}
  void set_status_listener(std::function<void(PoolId, GrantId)> listener) override { listener_ = std::move(listener); }

  [[nodiscard]] std::optional<replication::ReplicaStatus> get_status(GrantId grant_id) const override {
    const auto replica = replicas_.find(grant_id);
    return replica == replicas_.end() ? std::nullopt : std::optional(replica->second.status);
  }

 private:
  struct Replica {
    uint64_t capacity_bytes;
    Condition answered;
    TimePoint source_done_time;
    replication::ReplicaStatus status;
    TaskScope sync;
  };

  void apply_member_config(GrantId grant_id, const proto::ShardConfig& config, uint64_t joined_number,
                           bool is_standby) {
    const auto entry = replicas_.find(grant_id);
    if (entry == replicas_.end() || config.number() <= entry->second.status.config_number) return;
    Replica& replica = entry->second;
    replica.sync.cancel_all();
    replica.status.config_number = config.number();
    replica.status.is_current |= joined_number <= config.converged_number();
    if (!is_standby) {
      uint64_t& stored_bytes = server_.disk.replica_bytes[grant_id];
      if (joined_number == 1) stored_bytes = replica.capacity_bytes;
      replica.status.used_bytes = stored_bytes;
      if (replication::is_sync_pending(config)) replica.sync.spawn(run_sync(grant_id, replica, config));
    }
    listener_(PoolId{config.pool_id()}, grant_id);
  }

  Task<> run_sync(GrantId grant_id, Replica& replica, proto::ShardConfig config) {
    std::vector<const proto::ShardMember*> sources;
    while (true) {
      if (sources.empty()) sources.assign(config.replicas().pointer_begin(), config.replicas().pointer_end());
      const proto::ShardMember* source = sources[server_.get_random().draw_below(sources.size())];
      const uint64_t piece_bytes =
          std::min(kPieceBytes * server_.copy_speedup, replica.capacity_bytes - replica.status.used_bytes);
      if (GrantId{source->grant_id()} == grant_id || !co_await fetch_piece(grant_id, replica, *source, piece_bytes)) {
        std::erase(sources, source);
        continue;
      }
      replica.status.copied_bytes += piece_bytes;
      replica.status.used_bytes = server_.disk.replica_bytes[grant_id] += piece_bytes;
      if (replica.status.used_bytes == replica.capacity_bytes) break;
    }
    replica.status.synced_number = config.number();
    replica.status.is_current = true;
    listener_(PoolId{config.pool_id()}, grant_id);
  }

  // Returns false if the source is silent or incomplete.
  Task<bool> fetch_piece(GrantId grant_id, Replica& replica, const proto::ShardMember& source, uint64_t piece_bytes) {
    const auto serve_piece = [=, source_id = GrantId{source.grant_id()}, requester_index = server_.get_index()](
                                 ModelReplicaHost& host, Replica& source_replica) {
      if (host.server_.disk.replica_bytes[source_id] < source_replica.capacity_bytes) return;
      host.send_to_replica(requester_index, grant_id,
                           [done_time = host.reserve_device(piece_bytes)](ModelReplicaHost&, Replica& requester) {
                             requester.source_done_time = done_time;
                             requester.answered.notify_all();
                           });
    };
    send_to_replica(Node::parse_index(source.server().address()), GrantId{source.grant_id()}, serve_piece);
    if (!co_await replica.answered.wait_for(kFetchTimeout)) co_return false;
    if (piece_bytes > 0) co_await sleep_until(server_, std::max(replica.source_done_time, reserve_device(piece_bytes)));
    co_return true;
  }

  void send_to_replica(size_t node_index, GrantId grant_id, std::function<void(ModelReplicaHost&, Replica&)> function) {
    server_.send_message(node_index, 0, [grant_id, function = std::move(function)](Node& node) {
      ModelReplicaHost* host = static_cast<ModelServer&>(node).replica_host;
      if (host != nullptr && host->replicas_.contains(grant_id)) function(*host, host->replicas_.at(grant_id));
    });
  }

  // Returns when the transfer ends.
  TimePoint reserve_device(uint64_t byte_count) {
    const Duration duration = from_seconds(static_cast<double>(byte_count) / server_.generation.get_repair_bandwidth());
    return device_idle_time_ = std::max(device_idle_time_, server_.get_time()) + duration / server_.copy_speedup;
  }

  ModelServer& server_;
  TimePoint device_idle_time_;
  std::function<void(PoolId, GrantId)> listener_;
  std::map<GrantId, Replica> replicas_;
};

std::unique_ptr<replication::ReplicaHost> make_model_replica_host(ModelServer& server) {
  return std::make_unique<ModelReplicaHost>(server);
}

}  // namespace fedpool::scale
