#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "client/exclusive/writer_claim.h"
#include "client/volume/pool_session.h"
#include "client/volume/shard_session.h"

namespace fedpool::client {

// The sessions of one volume. Each starts with the first request to its shard.
class ShardSessions {
 public:
  ShardSessions(PoolSession& pool, VolumeId volume_id, bool is_clone)
      : pool_(pool), volume_id_(volume_id), is_clone_(is_clone) {}

  WriterClaim& get_claim() { return claim_; }
  // Returns null before open_session().
  [[nodiscard]] ShardSession* find_session(uint32_t shard_index) const {
    return shard_index < sessions_.size() ? sessions_[shard_index].get() : nullptr;
  }

  // Waits for the config of the shard if it has no session.
  Task<Result<ShardSession*>> open_session(uint32_t shard_index, TimePoint deadline) {
    if (ShardSession* session = find_session(shard_index)) co_return session;
    const Result<ShardLocator*> locator = co_await pool_.wait_for_locator(shard_index, deadline);
    if (!locator.ok()) co_return locator.status();
    sessions_.resize(std::max(sessions_.size(), size_t{shard_index} + 1));
    std::unique_ptr<ShardSession>& session = sessions_[shard_index];
    if (!session) session = std::make_unique<ShardSession>(**locator, volume_id_, &claim_, is_clone_);
    co_return session.get();
  }

  void record_new_connection() {
    for (const std::unique_ptr<ShardSession>& session : sessions_) {
      if (session) session->record_new_connection();
    }
  }

  // Requires that no request is in progress.
  void close_sessions() { sessions_.clear(); }

 private:
  PoolSession& pool_;
  VolumeId volume_id_;
  bool is_clone_;
  WriterClaim claim_{pool_, volume_id_};
  std::vector<std::unique_ptr<ShardSession>> sessions_;  // By shard index.
};

}  // namespace fedpool::client
