#pragma once

#include <absl/hash/hash.h>

#include <map>
#include <mutex>

#include "base/export_name.h"

namespace fedpool::cli {

// Assigns pools to a gateway's threads in turn, so that a busy pool, whose thread is the first to wait for a processor,
// does not delay the others. Each thread has its own links, so the volumes of a pool take turns on only
// `pool_thread_count` threads. Once the table is full, a hash decides. A volume never changes its thread, because that
// has the claim and the order of its connections. Thread-safe.
class VolumeRouter {
 public:
  // Requires 1 <= pool_thread_count <= thread_count.
  VolumeRouter(size_t thread_count, size_t pool_thread_count)
      : thread_count_(thread_count), pool_thread_count_(pool_thread_count) {}

  size_t get_thread_index(const ExportName& name) {
    const std::scoped_lock lock(mutex_);
    const std::pair names(name.pool_name, name.volume_name);
    if (const auto entry = index_by_names_.find(names); entry != index_by_names_.end()) return entry->second;
    if (index_by_names_.size() >= kMaxRememberedVolumes) return absl::HashOf(names) % thread_count_;
    Pool& pool = pools_.try_emplace(name.pool_name, Pool{.first_index = pools_.size()}).first->second;
    const size_t offset = pool.volume_count++ % pool_thread_count_ * (thread_count_ / pool_thread_count_);
    return index_by_names_[names] = (pool.first_index + offset) % thread_count_;
  }

 private:
  static constexpr size_t kMaxRememberedVolumes = 100'000;

  struct Pool {
    size_t first_index;
    size_t volume_count = 0;
  };

  size_t thread_count_;
  size_t pool_thread_count_;
  std::mutex mutex_;
  std::map<std::string, Pool> pools_;
  std::map<std::pair<std::string, std::string>, size_t> index_by_names_;
};

}  // namespace fedpool::cli
