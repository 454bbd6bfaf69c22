#pragma once

#include "client/volume/volume_map.h"
#include "encryption/block_cipher.h"
#include "simulation/history/closed_connections.h"
#include "simulation/seeded/run_context.h"

namespace fedpool::simulation {

struct TenantRequest {
  enum class Type { kRead, kGetAllocation, kWrite, kWriteZeroes };

  Type type = Type::kRead;
  uint64_t first_sector = 0;
  uint64_t sector_count = 0;

  static TenantRequest cover_blocks(Type type, BlockRange blocks) {
    return {type, blocks.begin * kSectorsPerBlock, blocks.size() * kSectorsPerBlock};
  }
  [[nodiscard]] bool is_write() const { return type == Type::kWrite || type == Type::kWriteZeroes; }
};

// A connection of a client to a front end.
struct ConnectionRecord {
  size_t index = 0;  // 0 stands for direct calls of a volume, whose cancellation takes effect at once.
  std::string gateway_name;
  TimePoint open_time;
  TimePoint close_time = TimePoint::max();
  bool has_disconnect_request = false;
  bool requires_completion = false;
  std::shared_ptr<const PeerActivity> gateway_activity;
};

// Sends requests to one volume, and records their history. Checks at once that a read returns
// well-formed data, and that an acknowledged write is durable in as many racks as its pool requires.
class CheckedVolume {
 public:
  CheckedVolume(RunContext& context, PoolId pool_id, const std::string& volume_name);

  // May be cancelled.
  Task<Status> run_request(SimulatedGateway& gateway, TenantRequest request);
  Task<Status> run_request(BlockConnection& connection, const ConnectionRecord& record, TenantRequest request);
  // Assigns the index. The caller keeps the result up to date.
  ConnectionRecord& add_connection(ConnectionRecord record);
  // Adds an operation that the caller has made itself.
  void add_operation(HistoryOperation operation) { history_.push_back(std::move(operation)); }
  // Starts the history of this clone with the last operation of `source`, which must be a read of all its blocks.
  void inherit_last_read(const CheckedVolume& source);
  void check_history();
  // Returns when the write of `value` started, or the start of the run for zeros.
  [[nodiscard]] TimePoint get_start_time(uint64_t value) const;

  // Whether a write of `block` has started at or after `begin`, and was acknowledged before `end`.
  [[nodiscard]] bool has_acknowledged_write(uint64_t block, TimePoint begin, TimePoint end) const;

  [[nodiscard]] PoolId get_pool_id() const { return pool_id_; }
  [[nodiscard]] const std::string& get_name() const { return layout_.name(); }
  [[nodiscard]] std::vector<uint64_t> list_first_blocks_of_shards() const;
  // The size at construction.
  [[nodiscard]] uint64_t get_block_count() const { return map_.get_size_bytes() / kBlockBytes; }
  [[nodiscard]] client::ShardRange map_block(uint64_t block) const { return map_.map_stripe({block, block + 1}); }

 private:
  // The highest versions with one value. Several writes can have the value 0.
  struct Holders {
    std::map<std::string_view, Version> version_by_server;
    Version quorum_version;  // Zero if none has a write quorum.

    [[nodiscard]] bool has_version_above_quorum(std::string_view server_name) const {
      return version_by_server.contains(server_name) && version_by_server.at(server_name) > quorum_version;
    }
  };

  Task<Status> run_read(BlockConnection& connection, HistoryOperation operation);
  Task<Status> run_allocation_query(BlockConnection& connection, HistoryOperation operation);
  Task<Status> run_write(BlockConnection& connection, HistoryOperation operation);
  // Returns the version that holds `write` from `sector` to the end of its block, or zero without a quorum.
  [[nodiscard]] Version find_quorum_version(const HistoryOperation& write, uint64_t sector) const;
  [[nodiscard]] bool was_block_stored(uint64_t block, int64_t time) const;
  [[nodiscard]] bool is_zeroing_of_empty_block(const HistoryOperation& write, uint64_t sector) const;
  void record_operation(HistoryOperation operation, bool has_ended = true);
  [[nodiscard]] uint64_t get_length(const HistoryOperation& operation) const;
  // Checks the history without the reads that ended after `end_time`.
  void check_reads_until(TimePoint end_time) const;
  [[nodiscard]] std::vector<ConnectionHistory> list_connection_histories() const;
  void forget_rolled_back_reads(const Rollback& rollback);
  void reopen_failed_writes(const Rollback& rollback);
  [[nodiscard]] bool has_lost_seal(const Rollback& rollback, const HistoryOperation& write, Version version) const;
  [[nodiscard]] bool has_sector_value(const StoredWrite& write, uint32_t shard_index, uint64_t block,
                                      uint64_t sector_in_block, uint64_t value) const;
  // Returns where the value that `write` gives `sector` was durable at `time`.
  [[nodiscard]] Holders find_holders(const HistoryOperation& write, uint64_t sector, TimePoint time) const;

  RunContext& context_;
  PoolId pool_id_;
  proto::VolumeLayout layout_;
  client::VolumeMap map_;
  std::optional<encryption::BlockCipher> cipher_;
  TenantConnection origin_;
  std::deque<ConnectionRecord> connections_;
  std::vector<TimePoint> start_times_{TimePoint()};  // By value.
  std::vector<HistoryOperation> started_writes_;
  std::vector<HistoryOperation> history_;
};

}  // namespace fedpool::simulation
