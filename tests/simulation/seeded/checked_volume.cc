#include "simulation/seeded/checked_volume.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "base/log.h"
#include "base/test_hooks.h"
#include "replication/epoch.h"

namespace fedpool::simulation {
namespace {

using Kind = HistoryOperation::Kind;

// From docs/clients.md.
constexpr Duration kDisconnectGracePeriod = 10s;

int64_t to_history_time(TimePoint time) { return time.time_since_epoch().count(); }

// Returns the first sector that `operation` accesses in each of its blocks.
std::vector<uint64_t> list_first_sectors(const HistoryOperation& operation) {
  std::vector<uint64_t> sectors;
  for (uint64_t sector = operation.first_sector; sector < operation.first_sector + operation.values.size();
       sector = round_up(sector + 1, kSectorsPerBlock)) {
    sectors.push_back(sector);
  }
  return sectors;
}

bool has_observed(const HistoryOperation& read, const HistoryOperation& write) {
  if (read.end_time < write.start_time) return false;
  const uint64_t end = std::min(read.first_sector + read.values.size(), write.first_sector + write.values.size());
  for (uint64_t sector = std::max(read.first_sector, write.first_sector); sector < end; ++sector) {
    if (read.values[sector - read.first_sector] == write.values.front()) return true;
  }
  return false;
}

// Returns when a request first showed that the failed `write` was gone: an acknowledged write of its block that did not
// end before it started, or a read without it that started after both it and `loss_time`.
int64_t find_disappearance_time(const std::vector<HistoryOperation>& history, const HistoryOperation& write,
                                int64_t loss_time) {
  int64_t time = kNoEndTime;
  for (const HistoryOperation& other : history) {
    if (other.first_sector / kSectorsPerBlock != write.first_sector / kSectorsPerBlock) continue;
    const bool is_later_read = other.kind == Kind::kRead && other.start_time > std::max(loss_time, write.end_time) &&
                               other.first_sector < write.first_sector + write.values.size() &&
                               write.first_sector < other.first_sector + other.values.size() && !other.values.empty();
    if (is_later_read ? !has_observed(other, write)
                      : other.kind == Kind::kWrite && other.end_time >= write.start_time) {
      time = std::min(time, other.end_time);
    }
  }
  return time;
}

class DirectConnection final : public BlockConnection {
 public:
  DirectConnection(client::Volume& volume, const client::RequestOrigin& origin) : volume_(volume), origin_(origin) {}

  Task<Result<Buffer>> read(uint64_t offset, uint64_t length) override { return volume_.read(offset, length); }
  Task<Status> write(uint64_t offset, Buffer data) override { return volume_.write(offset, std::move(data), origin_); }
  Task<Status> write_zeroes(uint64_t offset, uint64_t length) override {
    return volume_.write_zeroes(offset, length, origin_);
  }
  Task<Result<std::vector<client::AllocationExtent>>> get_allocation(uint64_t offset, uint64_t length) override {
    return volume_.get_allocation(offset, length);
  }

 private:
  client::Volume& volume_;
  const client::RequestOrigin& origin_;
};

// The writes before a disconnect request stay valid until `grace_period` passes without a reply to that connection or
// to an earlier one that it may wait for.
TimePoint find_expiry_time(const ConnectionRecord& closed, const std::deque<ConnectionRecord>& connections,
                           Duration grace_period) {
  if (!closed.has_disconnect_request || closed.close_time == TimePoint::max()) return closed.close_time;
  std::set<TimePoint> reply_times;
  for (const ConnectionRecord& other : connections) {
    if (other.gateway_name == closed.gateway_name && other.has_disconnect_request &&
        other.open_time <= closed.close_time) {
      reply_times.insert(other.gateway_activity->write_times.begin(), other.gateway_activity->write_times.end());
    }
  }
  TimePoint expiry_time = closed.close_time + grace_period;
  for (const TimePoint time : reply_times) {
    if (time <= expiry_time) expiry_time = std::max(expiry_time, time + grace_period);
  }
  return expiry_time;
}

// Returns the rollbacks that the assumptions A1 and A3 of docs/guarantees.md cover, by the time from which a read may
// show them. For a destruction, that is the next confirmed recovery of the pool.
std::multimap<TimePoint, const Rollback*> list_exempt_rollbacks(const RunContext& context, PoolId pool_id) {
  std::multimap<TimePoint, const Rollback*> rollbacks;
  const auto recovery_times = context.recovery_times.find(pool_id);
  for (const Rollback& rollback : context.rollbacks) {
    if (rollback.is_undetectable()) rollbacks.emplace(rollback.time, &rollback);
    if (!rollback.is_destruction || recovery_times == context.recovery_times.end()) continue;
    const auto time = recovery_times->second.lower_bound(rollback.time);
    if (time != recovery_times->second.end()) rollbacks.emplace(*time, &rollback);
  }
  return rollbacks;
}

}  // namespace

CheckedVolume::CheckedVolume(RunContext& context, PoolId pool_id, const std::string& volume_name)
    : context_(context),
      pool_id_(pool_id),
      layout_(*std::ranges::find(context.control_plane.get_layouts().at(pool_id).volumes(), volume_name,
                                 &proto::VolumeLayout::name)),
      map_(client::VolumeMap::create(layout_).value()) {
  if (!layout_.has_key_check()) return;
  // The first attachment creates the key.
  SimulatedGateway& gateway = context.choose_gateway();
  std::ignore = context.cluster.run_task(gateway.get_open_volume(context.pools.at(pool_id).name, volume_name)).value();
  const std::string key_id = make_unique_volume_id(pool_id, VolumeId{layout_.volume_id()});
  cipher_.emplace(key_id, context.cluster.get_keys().secrets.at(key_id));
}

bool CheckedVolume::has_sector_value(const StoredWrite& write, uint32_t shard_index, uint64_t block,
                                     uint64_t sector_in_block, uint64_t value) const {
  if (!write.blocks.overlaps({block, block + 1})) return false;
  if (write.sector_values.empty()) return value == 0;
  const uint64_t index = block - write.blocks.begin;
  if (!cipher_) return write.sector_values[index * kSectorsPerBlock + sector_in_block] == value;
  const Buffer data =
      cipher_->decrypt_blocks(shard_index, block, write.ciphertext.get_slice(index * kBlockBytes, kBlockBytes));
  return SectorCodec::peek_value(data.data() + context_.codec.get_offset(sector_in_block)) == value;
}

Task<Status> CheckedVolume::run_request(SimulatedGateway& gateway, TenantRequest request) {
  const auto volume = co_await gateway.get_open_volume(context_.pools.at(pool_id_).name, get_name());
  FEDPOOL_CHECK(volume.ok() ? (*volume)->get_size_bytes() >= layout_.size_bytes() : !absl::IsNotFound(volume.status()),
                "lost volume: {} is missing or smaller than size_bytes={} on {}: {}", get_name(), layout_.size_bytes(),
                gateway.get_process().get_name(), volume.status().ToString());
  if (!volume.ok()) co_return volume.status();
  DirectConnection connection(**volume, origin_);
  const ConnectionRecord record{.gateway_name = gateway.get_process().get_name()};
  co_return co_await run_request(connection, record, request);
}

Task<Status> CheckedVolume::run_request(BlockConnection& connection, const ConnectionRecord& record,
                                        TenantRequest request) {
  const uint64_t value = request.type == TenantRequest::Type::kWrite ? start_times_.size() : 0;
  if (value != 0) start_times_.push_back(context_.simulation.get_time());
  HistoryOperation operation{.first_sector = request.first_sector,
                             .values = std::vector(request.sector_count, value),
                             .start_time = to_history_time(context_.simulation.get_time()),
                             .client = record.gateway_name,
                             .connection_index = record.index};
  if (request.is_write()) return run_write(connection, std::move(operation));
  if (request.type == TenantRequest::Type::kRead) return run_read(connection, std::move(operation));
  return run_allocation_query(connection, std::move(operation));
}

TimePoint CheckedVolume::get_start_time(uint64_t value) const {
  FEDPOOL_CHECK(value < start_times_.size(), "malformed data: no request has written value={} to {}", value,
                get_name());
  return start_times_[value];
}

void CheckedVolume::inherit_last_read(const CheckedVolume& source) {
  start_times_ = source.start_times_;
  HistoryOperation contents = source.history_.back();
  contents.kind = Kind::kWrite;
  contents.client = "source";
  history_ = split_at_blocks({&contents, 1});
}

bool CheckedVolume::has_acknowledged_write(uint64_t block, TimePoint begin, TimePoint end) const {
  return std::ranges::any_of(started_writes_, [&](const HistoryOperation& write) {
    return write.kind == Kind::kWrite && write.start_time >= to_history_time(begin) &&
           write.end_time < to_history_time(end) && write.first_sector < (block + 1) * kSectorsPerBlock &&
           write.first_sector + write.values.size() > block * kSectorsPerBlock;
  });
}

ConnectionRecord& CheckedVolume::add_connection(ConnectionRecord record) {
  record.index = connections_.size() + 1;
  return connections_.emplace_back(std::move(record));
}

std::vector<ConnectionHistory> CheckedVolume::list_connection_histories() const {
  const Duration grace_period = from_seconds(to_seconds(kDisconnectGracePeriod) / context_.min_clock_rate);
  std::vector<ConnectionHistory> histories(1);
  for (const ConnectionRecord& record : connections_) {
    histories.push_back({.open_time = to_history_time(record.open_time),
                         .close_time = to_history_time(record.close_time),
                         .expiry_time = to_history_time(find_expiry_time(record, connections_, grace_period)),
                         .release_time = to_history_time(record.gateway_activity->close_time),
                         .requires_completion = record.requires_completion});
  }
  return histories;
}

std::vector<uint64_t> CheckedVolume::list_first_blocks_of_shards() const {
  std::set<uint32_t> shard_indices;
  std::vector<uint64_t> blocks;
  for (uint64_t block = 0; block < get_block_count(); block += map_.get_stripe_blocks()) {
    if (shard_indices.insert(map_block(block).shard_index).second) blocks.push_back(block);
  }
  return blocks;
}

void CheckedVolume::check_history() {
  if (check_connection_order(history_, list_connection_histories()).ok()) return;
  if (context_.scenario.overlap == FaultOverlap::kAny) {
    history_ = split_at_blocks(history_);
    for (const auto& [time, rollback] : list_exempt_rollbacks(context_, pool_id_)) {
      check_reads_until(time);
      forget_rolled_back_reads(*rollback);
      if (rollback->is_undetectable()) reopen_failed_writes(*rollback);
    }
  }
  check_reads_until(TimePoint::max());
}

void CheckedVolume::check_reads_until(TimePoint end_time) const {
  std::vector<HistoryOperation> history = history_;
  std::erase_if(history, [&](const HistoryOperation& operation) {
    return operation.kind == Kind::kRead && operation.end_time > to_history_time(end_time);
  });
  const Status status = check_connection_order(history, list_connection_histories());
  FEDPOOL_CHECK(status.ok(), "not linearizable: {}, {}", context_.pools.at(pool_id_).name, get_message(status));
}

Task<Status> CheckedVolume::run_read(BlockConnection& connection, HistoryOperation operation) {
  const uint64_t offset = context_.codec.get_offset(operation.first_sector);
  const Result<Buffer> data = co_await connection.read(offset, get_length(operation));
  if (!data.ok()) co_return data.status();
  FEDPOOL_CHECK(context_.codec.decode_sectors(operation.first_sector, *data, operation.values),
                "malformed data: {} read bytes at offset={} that no request wrote", operation.client, offset);
  FEDPOOL_COVER("workload.read");
  record_operation(std::move(operation));
  co_return absl::OkStatus();
}

// A zero extent counts as a read of zeros.
Task<Status> CheckedVolume::run_allocation_query(BlockConnection& connection, HistoryOperation operation) {
  uint64_t offset = context_.codec.get_offset(operation.first_sector);
  const auto extents = co_await connection.get_allocation(offset, get_length(operation));
  if (!extents.ok()) co_return extents.status();
  for (const client::AllocationExtent& extent : *extents) {
    offset += extent.length;
    operation.values.clear();
    while (context_.codec.get_offset(operation.first_sector + operation.values.size()) < offset) {
      operation.values.push_back(0);
    }
    if (extent.is_zero) record_operation(operation);
    operation.first_sector += operation.values.size();
  }
  co_return absl::OkStatus();
}

Task<Status> CheckedVolume::run_write(BlockConnection& connection, HistoryOperation operation) {
  operation.kind = Kind::kIndeterminateWrite;
  started_writes_.push_back(operation);
  // A front end may run a write after its client has stopped waiting.
  bool has_ended = operation.connection_index == 0;
  const absl::Cleanup record_on_exit = [&, index = started_writes_.size() - 1] {
    record_operation(std::move(operation), has_ended);
    started_writes_[index].kind = history_.back().kind;
    started_writes_[index].end_time = history_.back().end_time;
  };
  const uint64_t offset = context_.codec.get_offset(operation.first_sector);
  Task<Status> write =
      operation.values.front() == 0
          ? connection.write_zeroes(offset, get_length(operation))
          : connection.write(offset, context_.codec.encode_sectors(operation.first_sector, operation.values));
  const Status status = co_await write;
  has_ended |= !absl::IsAborted(status);
  FEDPOOL_CO_RETURN_IF_ERROR(status);
  FEDPOOL_COVER("workload.acknowledged_write");
  operation.kind = Kind::kWrite;
  for (const uint64_t sector : list_first_sectors(operation)) {
    const Version version = find_quorum_version(operation, sector);
    if (version == Version() && is_zeroing_of_empty_block(operation, sector)) continue;
    FEDPOOL_CHECK(version != Version(), "under-replicated write: {} acknowledged value={} of sector={}",
                  operation.client, operation.values.front(), sector);
    const auto [shard_index, blocks] = map_block(sector / kSectorsPerBlock);
    context_.copy_counts.record_acknowledgment({pool_id_, shard_index, VolumeId{layout_.volume_id()}, blocks.begin},
                                               version);
  }
  co_return absl::OkStatus();
}

// A gateway does not send a write whose bytes a concurrent write of the same gateway replaces.
Version CheckedVolume::find_quorum_version(const HistoryOperation& write, uint64_t sector) const {
  Version version = find_holders(write, sector, TimePoint::max()).quorum_version;
  const uint64_t end = std::min(write.first_sector + write.values.size(), round_up(sector + 1, kSectorsPerBlock));
  for (auto other = started_writes_.rbegin(); version == Version() && other != started_writes_.rend(); ++other) {
    if (other->client != write.client || other->end_time < write.start_time || other->first_sector > sector ||
        other->first_sector + other->values.size() < end) {
      continue;
    }
    HistoryOperation replacement = *other;
    replacement.start_time = std::max(replacement.start_time, write.start_time);
    version = find_holders(replacement, sector, TimePoint::max()).quorum_version;
  }
  return version;
}

// Whether an intact disk of a present member had stored a version of `block`, also of a failed write, before `time`.
bool CheckedVolume::was_block_stored(uint64_t block, int64_t time) const {
  const auto [shard_index, blocks] = map_block(block);
  const replication::ShardQuorum& quorum = context_.control_plane.get_latest_config(pool_id_, shard_index);
  const Version handed_off_version = replication::get_config_start(quorum.get_config().converged_number());
  for (size_t index = 0; index < quorum.get_members().size(); ++index) {
    const proto::ShardMember& member = *quorum.get_members()[index];
    const std::string& server_name = context_.control_plane.get_server(member.server()).get_name();
    if (context_.durability.is_disk_damaged(server_name)) continue;
    const store::ObjectId object_id{GrantId{member.grant_id()}, VolumeId{layout_.volume_id()}};
    for (const StoredWrite& stored : context_.durability.get_writes(server_name)) {
      if (stored.object_id == object_id && stored.blocks.overlaps(blocks) &&
          to_history_time(stored.completion_time) < time &&
          (!quorum.get_standbys()[index] || stored.version > handed_off_version)) {
        return true;
      }
    }
  }
  return false;
}

// A gateway stores no tombstone for a block that no member has, except in a clone.
bool CheckedVolume::is_zeroing_of_empty_block(const HistoryOperation& write, uint64_t sector) const {
  const uint64_t first_sector = sector - sector % kSectorsPerBlock;
  if (layout_.has_source()) return false;
  if (write.values.front() != 0 || was_block_stored(sector / kSectorsPerBlock, write.start_time)) return false;
  return std::ranges::none_of(history_, [&](const HistoryOperation& other) {
    return other.kind == Kind::kWrite && other.values.front() != 0 && other.end_time <= write.start_time &&
           other.first_sector < first_sector + kSectorsPerBlock &&
           first_sector < other.first_sector + other.values.size();
  });
}

void CheckedVolume::record_operation(HistoryOperation operation, bool has_ended) {
  if (operation.kind == Kind::kIndeterminateWrite) FEDPOOL_COVER("workload.indeterminate_write");
  // A request that starts after a write has failed belongs to a later epoch.
  if (has_ended) operation.end_time = to_history_time(context_.simulation.get_time());
  const uint64_t first_block = operation.first_sector / kSectorsPerBlock;
  const client::ShardRange location = map_block(first_block);
  log_debug("{} {} {}: connection={} start_time={} first_block={} (shard {} block {}) sector_count={} first_value={}",
            operation.client, context_.pools.at(pool_id_).name, operation.get_kind_name(), operation.connection_index,
            operation.start_time, first_block, location.shard_index, location.blocks.begin, operation.values.size(),
            operation.values[0]);
  history_.push_back(std::move(operation));
}

uint64_t CheckedVolume::get_length(const HistoryOperation& operation) const {
  return context_.codec.get_offset(operation.first_sector + operation.values.size()) -
         context_.codec.get_offset(operation.first_sector);
}

// A write that was read may vanish if it is never acknowledged and a recovery gives up every disk that holds it, or if,
// before its acknowledgment, one is rolled back across a reboot without a host record that stays current. These are the
// assumptions A3 and A1 of docs/guarantees.md. Requires operations of one block each.
void CheckedVolume::forget_rolled_back_reads(const Rollback& rollback) {
  const auto is_destroyed = [&](const auto& holder) {
    return context_.removed_server_names.contains(std::string(holder.first));
  };
  const std::string& server_name = rollback.server->get_name();
  const int64_t time = to_history_time(rollback.time);
  for (const HistoryOperation& write : history_) {
    if (write.kind == Kind::kRead || (write.kind == Kind::kWrite && (rollback.is_destruction || write.end_time < time)))
      continue;
    const Holders holders = find_holders(write, write.first_sector, rollback.time);
    if (!holders.has_version_above_quorum(server_name)) continue;
    if (rollback.is_destruction && !std::ranges::all_of(holders.version_by_server, is_destroyed)) continue;
    if (find_holders(write, write.first_sector, rollback.image_time).version_by_server[server_name] ==
        holders.version_by_server.at(server_name))
      continue;
    // A nonzero value is unique, so any write quorum with it belongs to this write.
    if (write.values.front() != 0 && holders.quorum_version != Version()) continue;
    // The remaining holder may return the write after the rollback too, but not once it has disappeared.
    const int64_t last_start_time = std::max(time, find_disappearance_time(history_, write, time));
    for (HistoryOperation& read : history_) {
      if (read.kind == Kind::kRead && read.start_time < last_start_time && has_observed(read, write)) {
        FEDPOOL_COVER("workload.read_of_rolled_back_write");
        read.values.clear();
      }
    }
  }
}

// Whether the rollback has erased a seal of `version` from a member of the shard of `write`, when the disks had it in
// fewer racks than the pool has copies.
bool CheckedVolume::has_lost_seal(const Rollback& rollback, const HistoryOperation& write, Version version) const {
  const std::pair shard(pool_id_, map_block(write.first_sector / kSectorsPerBlock).shard_index);
  bool is_erased = false;
  std::set<std::string_view> racks;
  for (const SimulatedServer& server : context_.cluster.get_servers()) {
    for (const StoredSeal& seal : context_.durability.get_seals(server.get_name())) {
      if (seal.completion_time > rollback.time || !seal.versions.contains(version) ||
          seal.object_id.volume_id != VolumeId{layout_.volume_id()} ||
          context_.control_plane.find_shard(seal.object_id.grant_id) != shard) {
        continue;
      }
      racks.insert(seal.rack);
      if (&server == rollback.server) is_erased = seal.completion_time > rollback.image_time;
      break;
    }
  }
  const TimePoint start_time{Duration(write.start_time)};
  return is_erased && racks.size() < context_.copy_counts.get_requirement(pool_id_).get_min_count_since(start_time);
}

// The other effect of assumption A1: a seal decides the outcome of a failed write, and the rollback may undo that. The
// write may then take effect late, but not after a later acknowledged one. Requires operations of one block each.
void CheckedVolume::reopen_failed_writes(const Rollback& rollback) {
  const auto get_block = [](const HistoryOperation& operation) { return operation.first_sector / kSectorsPerBlock; };
  for (HistoryOperation& write : history_) {
    if (write.kind != Kind::kIndeterminateWrite || write.start_time > to_history_time(rollback.time)) continue;
    const Holders holders = find_holders(write, write.first_sector, rollback.time);
    const auto is_unsealed = [&](const auto& holder) { return has_lost_seal(rollback, write, holder.second); };
    if (std::ranges::none_of(holders.version_by_server, is_unsealed) ||
        (write.values.front() != 0 && holders.quorum_version != Version())) {
      continue;
    }
    int64_t decision_time = kNoEndTime;
    int64_t overwrite_time = kNoEndTime;
    for (const HistoryOperation& other : history_) {
      if (other.kind == Kind::kIndeterminateWrite || other.start_time < write.end_time ||
          map_block(get_block(other)).shard_index != map_block(get_block(write)).shard_index) {
        continue;
      }
      decision_time = std::min(decision_time, other.end_time);
      if (other.kind == Kind::kWrite && get_block(other) == get_block(write) &&
          other.values.size() == kSectorsPerBlock) {
        overwrite_time = std::min(overwrite_time, other.end_time);
      }
    }
    if (decision_time < to_history_time(rollback.image_time)) continue;
    FEDPOOL_COVER("workload.failed_write_reopened");
    write.end_time = overwrite_time;
  }
}

// A write quorum is one version with the written value on enough members of its config, leaving replicas excluded.
CheckedVolume::Holders CheckedVolume::find_holders(const HistoryOperation& write, uint64_t sector,
                                                   TimePoint time) const {
  const auto [shard_index, blocks] = map_block(sector / kSectorsPerBlock);
  const size_t required_count =
      context_.copy_counts.get_requirement(pool_id_).get_min_count_since(TimePoint(Duration(write.start_time)));
  Holders holders;
  std::map<Version, std::set<std::string_view>> racks_by_version;
  for (const SimulatedServer& server : context_.cluster.get_servers()) {
    const std::vector<StoredWrite>& writes = context_.durability.get_writes(server.get_name());
    for (auto stored = writes.rbegin();
         stored != writes.rend() && to_history_time(stored->completion_time) >= write.start_time; ++stored) {
      if (stored->completion_time > time || stored->object_id.volume_id != VolumeId{layout_.volume_id()} ||
          !has_sector_value(*stored, shard_index, blocks.begin, sector % kSectorsPerBlock, write.values.front())) {
        continue;
      }
      const replication::ShardQuorum* quorum = context_.control_plane.find_config(
          pool_id_, shard_index, replication::get_config_number(stored->version.epoch));
      const auto index = quorum == nullptr ? std::nullopt : quorum->find_member(stored->object_id.grant_id);
      if (!index) continue;
      Version& highest_version = holders.version_by_server[server.get_name()];
      highest_version = std::max(highest_version, stored->version);
      if (!(quorum->get_next_replicas() | quorum->get_standbys())[*index]) continue;
      std::set<std::string_view>& racks = racks_by_version[stored->version];
      racks.insert(stored->rack);
      const size_t copy_count = std::max(required_count, get_copy_count(quorum->get_config()));
      if (racks.size() >= copy_count) holders.quorum_version = std::max(holders.quorum_version, stored->version);
    }
  }
  return holders;
}

}  // namespace fedpool::simulation
