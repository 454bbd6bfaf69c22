#include <absl/container/node_hash_map.h>

#include "model_server.h"
#include "replication/config_transitions.h"
#include "runtime/condition.h"

namespace fedpool::scale {
namespace {

constexpr uint64_t kPieceBytes = 16 * kMiB;
constexpr Duration kFetchTimeout = 2s;

}  // namespace

// Every shard is full. Under each new config, a replica asks each complete peer for the bytes that it lacks, a piece at
// a time, so the faster source supplies more. A piece occupies the repair share of the source's device and of its own.
class ModelReplicaHost final : public replication::ReplicaHost {
 public:
  explicit ModelReplicaHost(ModelServer& server) : server_(server) { server.replica_host = this; }
  ~ModelReplicaHost() override { server_.replica_host = nullptr; }

  void add_replica(PoolId pool_id, GrantId grant_id, uint64_t capacity_bytes) override {
    replicas_.try_emplace(grant_id, pool_id, capacity_bytes, Condition(server_));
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

  void set_volumes(PoolId /*pool_id*/, std::shared_ptr<const replication::VolumeSet> /*volumes*/) override {}
  void set_layout_recorder(replication::LayoutRecorder /*recorder*/) override {}
  [[nodiscard]] market::StandbySpace get_standby_space() const override { return {}; }
  [[nodiscard]] replication::ScrubProgress get_scrub_progress() const override { return {}; }

  void set_fence_memory(std::unique_ptr<replication::FenceMemory> /*fences*/) override {}
  void set_status_listener(std::function<void(PoolId, GrantId)> listener) override { listener_ = std::move(listener); }

  [[nodiscard]] std::optional<replication::ReplicaStatus> get_status(GrantId grant_id) const override {
    const auto replica = replicas_.find(grant_id);
    return replica == replicas_.end() ? std::nullopt : std::optional(replica->second.status);
  }

 private:
  struct Replica {
    PoolId pool_id;
    uint64_t capacity_bytes;
    Condition answered;
    std::map<GrantId, TimePoint> source_done_times;  // The answers that are not processed yet.
    uint64_t unrequested_bytes = 0;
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
    const bool is_comparing = replication::is_comparing(config);
    replica.status.seal_digest = is_comparing ? 1 : 0;
    if (!is_standby) {
      uint64_t& stored_bytes = server_.disk.replica_bytes[grant_id];
      if (joined_number == 1) stored_bytes = replica.capacity_bytes;
      replica.status.used_bytes = stored_bytes;
      replica.status.block_digest = is_comparing ? stored_bytes : 0;
      replica.unrequested_bytes = replica.capacity_bytes - stored_bytes;
      for (const proto::ShardMember& source : config.replicas()) {
        if (replication::is_sync_pending(config) && !is_comparing && GrantId{source.grant_id()} != grant_id) {
          replica.sync.spawn(sync_from_source(grant_id, replica, source));
        }
      }
    }
    listener_(PoolId{config.pool_id()}, grant_id);
  }

  Task<> sync_from_source(GrantId grant_id, Replica& replica, proto::ShardMember source) {
    replication::ReplicaStatus& status = replica.status;
    for (bool has_answered = false; status.synced_number != status.config_number;) {
      const uint64_t piece_bytes =
          has_answered ? std::min(kPieceBytes * server_.copy_speedup, replica.unrequested_bytes) : 0;
      // Another source has the last piece, and may still fail.
      if (has_answered && piece_bytes == 0) co_await sleep_for(server_, kFetchTimeout);
      replica.unrequested_bytes -= piece_bytes;
      has_answered = co_await fetch_piece(grant_id, replica, source, piece_bytes);
      if (!has_answered) {
        replica.unrequested_bytes += piece_bytes;
        continue;
      }
      status.copied_bytes += piece_bytes;
      status.used_bytes = server_.disk.replica_bytes[grant_id] += piece_bytes;
      if (status.used_bytes < replica.capacity_bytes || status.synced_number == status.config_number) continue;
      status.synced_number = status.config_number;
      status.is_current = true;
      listener_(replica.pool_id, grant_id);
    }
  }

  // Returns false if the source is silent, is incomplete or has a newer config.
  Task<bool> fetch_piece(GrantId grant_id, Replica& replica, const proto::ShardMember& source, uint64_t piece_bytes) {
    const GrantId source_id{source.grant_id()};
    const auto serve_piece = [=, requester_index = server_.get_index(), config_number = replica.status.config_number](
                                 ModelReplicaHost& host, Replica& source_replica) {
      if (config_number < source_replica.status.config_number) return;
      if (host.server_.disk.replica_bytes[source_id] < source_replica.capacity_bytes) return;
      host.send_to_replica(requester_index, MessageKind::kStream, grant_id,
                           [source_id, done_time = host.reserve_device(piece_bytes, host.server_.repair_read_time)](
                               ModelReplicaHost&, Replica& requester) {
                             requester.source_done_times[source_id] = done_time;
                             requester.answered.notify_all();
                           });
    };
    const size_t source_index = Node::parse_index(source.server().address());
    replica.source_done_times.erase(source_id);
    send_to_replica(source_index, server_.use_link(source_index), source_id, serve_piece);
    const TimePoint deadline = server_.get_time() + kFetchTimeout;
    const TimePoint own_done_time = reserve_device(piece_bytes, server_.repair_write_time);
    while (!replica.source_done_times.contains(source_id)) {
      if (!co_await replica.answered.wait_until(deadline)) co_return false;
    }
    if (piece_bytes > 0) co_await sleep_until(server_, std::max(replica.source_done_times[source_id], own_done_time));
    co_return true;
  }

  void send_to_replica(size_t node_index, MessageKind kind, GrantId grant_id,
                       std::function<void(ModelReplicaHost&, Replica&)> function) {
    server_.send_message(node_index, kind, 0, [grant_id, function = std::move(function)](Node& node) {
      ModelReplicaHost* host = static_cast<ModelServer&>(node).replica_host;
      if (host != nullptr && host->replicas_.contains(grant_id)) function(*host, host->replicas_.at(grant_id));
    });
  }

  // Returns when the transfer ends.
  TimePoint reserve_device(uint64_t byte_count, Duration& busy_time) {
    const Duration duration = from_seconds(static_cast<double>(byte_count) / server_.generation.get_repair_bandwidth());
    busy_time += duration;
    return device_idle_time_ = std::max(device_idle_time_, server_.get_time()) + duration / server_.copy_speedup;
  }

  ModelServer& server_;
  TimePoint device_idle_time_;
  std::function<void(PoolId, GrantId)> listener_;
  absl::node_hash_map<GrantId, Replica> replicas_;
};

std::unique_ptr<replication::ReplicaHost> make_model_replica_host(ModelServer& server) {
  return std::make_unique<ModelReplicaHost>(server);
}

}  // namespace fedpool::scale
