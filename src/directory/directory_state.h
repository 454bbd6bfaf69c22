#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "directory/directory.pb.h"

namespace fedpool::directory {

// The replicated map from pool names to voters. Deterministic; performs no I/O.
class DirectoryState {
 public:
  DirectoryState() = default;
  explicit DirectoryState(const proto::DirectorySnapshot& snapshot);

  // A command that fails changes nothing.
  Status apply_command(const proto::DirectoryCommand& command);
  // Whether apply_command() would succeed without a change that matters.
  [[nodiscard]] bool is_redundant(const proto::DirectoryCommand& command) const;

  [[nodiscard]] bool has_name(const std::string& name) const { return registrations_by_name_.contains(name); }
  [[nodiscard]] bool has_pool(PoolId pool_id) const { return names_by_id_.contains(pool_id); }
  [[nodiscard]] uint64_t get_scanned_loss_count() const { return scanned_loss_count_; }
  // Whether the pool has no entry, and may have had a tombstone that later ones have displaced.
  [[nodiscard]] bool may_have_forgotten(PoolId pool_id) const;
  // Returns 0 if no command of that history has been applied.
  [[nodiscard]] uint64_t get_history_id(uint64_t loss_count) const;
  // Whether no command up to `position` has been lost. False means unknown.
  [[nodiscard]] bool includes_position(const proto::DirectoryPosition& position) const;
  [[nodiscard]] proto::FindPoolRequest::Response answer_query(const proto::FindPoolRequest& request) const;
  [[nodiscard]] proto::ListDirectoryRequest::Response answer_query(const proto::ListDirectoryRequest& request) const;
  [[nodiscard]] proto::DirectorySnapshot make_snapshot() const;

 private:
  Status register_pool(const proto::RegisterPoolRequest& request);
  void record_history(const proto::DirectoryHistory& history);
  void unregister_pool(PoolId pool_id);
  [[nodiscard]] bool is_deleted(PoolId pool_id) const;

  std::map<std::string, proto::RegisterPoolRequest> registrations_by_name_;
  std::map<PoolId, std::string> names_by_id_;
  std::deque<PoolId> deleted_pool_ids_;
  uint64_t scanned_loss_count_ = 0;
  std::vector<proto::DirectoryHistory> histories_;
};

}  // namespace fedpool::directory
