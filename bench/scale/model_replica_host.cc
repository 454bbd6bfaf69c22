#include <absl/container/node_hash_map.h>

#include <cmath>
#include <deque>

#include "model_server.h"
#include "replication/config_transitions.h"
#include "replication/epoch_record.h"
#include "replication/sync_sources.h"
#include "runtime/condition.h"

namespace fedpool::scale {
namespace {

constexpr uint64_t kPieceBytes = 4 * kMiB;
constexpr Duration kFetchTimeout = 2s;

}  // namespace

// Every shard is full. Under each new config, a replica fetches the bytes that it lacks from the complete peers, which
// it chooses as a real one does. A piece occupies the repair share of the source's device and of its own, and the
// uplinks between their racks.
class ModelReplicaHost final : public replication::ReplicaHost {
 public:
  explicit ModelReplicaHost(ModelServer& server) : server_(server) { server.replica_host = this; }
  ~ModelReplicaHost() override { server_.replica_host = nullptr; }

  void add_replica(PoolId pool_id, GrantId grant_id, uint64_t capacity_bytes) override {
    replicas_.try_emplace(grant_id, pool_id, capacity_bytes, Condition(server_), Condition(server_));
  }

  Task<> remove_replica(GrantId grant_id) override {
    replicas_.erase(grant_id);
    server_.disk.replica_bytes.erase(grant_id);
    if (auto record = server_.disk.metadata.extract(replication::make_initial_epoch_record(grant_id).key))
      server_.disk.metadata_bytes -= record.key().size() + record.mapped()->size();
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
  void set_suspended(bool /*is_suspended*/) override {}
  void set_status_listener(std::function<void(PoolId, GrantId)> listener) override { listener_ = std::move(listener); }

  [[nodiscard]] std::optional<replication::ReplicaStatus> get_status(GrantId grant_id) const override {
    const auto replica = replicas_.find(grant_id);
    return replica == replicas_.end() ? std::nullopt : std::optional(replica->second.status);
  }

 private:
  struct Source {
    GrantId grant_id;
    size_t node_index;
    double fetch_weight = 0;  // 0 until it has answered.
    size_t pending_count = 0;
  };

  struct Answer {
    TimePoint done_time;
    double fetch_weight;
  };

  struct Replica {
    PoolId pool_id;
    uint64_t capacity_bytes;
    Condition answered;
    Condition sources_changed;
    std::deque<Source> sources;
    std::map<uint64_t, Answer> answers;  // By fetch number. Those that are not processed yet.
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
    replica.sources.clear();
    replica.answers.clear();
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
          replica.sources.push_back({GrantId{source.grant_id()}, Node::parse_index(source.server().address())});
          replica.sync.spawn(contact_source(grant_id, replica, replica.sources.back()));
        }
      }
      if (!replica.sources.empty() && replica.unrequested_bytes > 0) {
        for (uint64_t count = 0; count < replication::kConcurrentFetchCount; ++count)
          replica.sync.spawn(fetch_pieces(grant_id, replica));
      }
    }
    listener_(PoolId{config.pool_id()}, grant_id);
  }

  // Asks the source for no bytes, until it shows that it is complete, and again after each failure.
  Task<> contact_source(GrantId grant_id, Replica& replica, Source& source) {
    while (replica.status.synced_number != replica.status.config_number) {
      if (source.fetch_weight > 0) {
        co_await replica.sources_changed.wait();
      } else if (co_await fetch_piece(grant_id, replica, source, 0)) {
        replica.sources_changed.notify_all();
      }
    }
  }

  Task<> fetch_pieces(GrantId grant_id, Replica& replica) {
    while (replica.status.synced_number != replica.status.config_number) {
      const auto source = std::ranges::min_element(replica.sources, {}, [](const Source& other) {
        return other.fetch_weight > 0 ? replication::compute_fetch_cost(other.pending_count, other.fetch_weight)
                                      : INFINITY;
      });
      const uint64_t piece_bytes = std::min(kPieceBytes * server_.copy_speedup, replica.unrequested_bytes);
      if (source->fetch_weight == 0 || piece_bytes == 0) {
        co_await replica.sources_changed.wait();
        continue;
      }
      replica.unrequested_bytes -= piece_bytes;
      ++source->pending_count;
      const bool has_answered = co_await fetch_piece(grant_id, replica, *source, piece_bytes);
      --source->pending_count;
      if (has_answered) continue;
      replica.unrequested_bytes += piece_bytes;
      source->fetch_weight = 0;
      replica.sources_changed.notify_all();
    }
  }

  void store_piece(GrantId grant_id, Replica& replica, uint64_t piece_bytes) {
    replication::ReplicaStatus& status = replica.status;
    status.copied_bytes += piece_bytes;
    status.used_bytes = server_.disk.replica_bytes[grant_id] += piece_bytes;
    if (status.used_bytes < replica.capacity_bytes || status.synced_number == status.config_number) return;
    status.synced_number = status.config_number;
    status.is_current = true;
    listener_(replica.pool_id, grant_id);
  }

  // Returns false if the source is silent, is incomplete or has a newer config.
  Task<bool> fetch_piece(GrantId grant_id, Replica& replica, Source& source, uint64_t piece_bytes) {
    const auto serve_piece = [=, source_id = source.grant_id, fetch_number = ++fetch_count_,
                              requester_index = server_.get_index(), requester_rack = server_.rack_index,
                              config_number = replica.status.config_number](ModelReplicaHost& host,
                                                                            Replica& source_replica) {
      if (config_number < source_replica.status.config_number) return;
      if (host.server_.disk.replica_bytes[source_id] < source_replica.capacity_bytes) return;
      const Answer answer{host.reserve_device(piece_bytes, host.server_.repair_read_time),
                          host.server_.generation.profile.iops};
      const auto send_answer = [=](ModelServer& sender, TimePoint uplink_done_time) {
        send_to_replica(
            sender, requester_index, MessageKind::kStream, grant_id, [=](ModelReplicaHost&, Replica& requester) {
              requester.answers[fetch_number] = {std::max(answer.done_time, uplink_done_time), answer.fetch_weight};
              requester.answered.notify_all();
            });
      };
      const size_t source_rack = host.server_.rack_index;
      if (host.server_.uplinks == nullptr || piece_bytes == 0 || source_rack == requester_rack)
        return send_answer(host.server_, {});
      host.server_.send_message(RackUplinks::kOwnerIndex, MessageKind::kStream, 0, [=](Node& node) {
        auto& owner = static_cast<ModelServer&>(node);
        send_answer(owner, owner.uplinks->reserve_uplinks(source_rack, requester_rack, piece_bytes / owner.copy_speedup,
                                                          owner.get_time()));
      });
    };
    const uint64_t fetch_number = fetch_count_;
    send_to_replica(server_, source.node_index, server_.use_link(source.node_index), source.grant_id, serve_piece);
    const TimePoint deadline = server_.get_time() + kFetchTimeout;
    const TimePoint own_done_time = reserve_device(piece_bytes, server_.repair_write_time);
    while (!replica.answers.contains(fetch_number)) {
      if (!co_await replica.answered.wait_until(deadline)) co_return false;
    }
    const Answer answer = replica.answers.extract(fetch_number).mapped();
    source.fetch_weight = answer.fetch_weight;
    if (piece_bytes > 0) co_await sleep_until(server_, std::max(answer.done_time, own_done_time));
    store_piece(grant_id, replica, piece_bytes);
    co_return true;
  }

  static void send_to_replica(ModelServer& sender, size_t node_index, MessageKind kind, GrantId grant_id,
                              std::function<void(ModelReplicaHost&, Replica&)> function) {
    sender.send_message(node_index, kind, 0, [grant_id, function = std::move(function)](Node& node) {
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
  uint64_t fetch_count_ = 0;
  std::function<void(PoolId, GrantId)> listener_;
  absl::node_hash_map<GrantId, Replica> replicas_;
};

std::unique_ptr<replication::ReplicaHost> make_model_replica_host(ModelServer& server) {
  return std::make_unique<ModelReplicaHost>(server);
}

}  // namespace fedpool::scale
