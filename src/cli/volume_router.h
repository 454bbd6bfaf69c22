#pragma once

#include <absl/hash/hash.h>

#include <map>
#include <mutex>

#include "base/export_name.h"

namespace fedpool::cli {

// Assigns volumes to a gateway's threads in turn, and by a hash once its table is full. A volume never changes its
// thread, because that has the claim and the order of its connections. Thread-safe.
class VolumeRouter {
 public:
  explicit VolumeRouter(size_t thread_count) : thread_count_(thread_count) {}

  size_t get_thread_index(const ExportName& name) {
    const std::scoped_lock lock(mutex_);
    const std::pair names(name.pool_name, name.volume_name);
    if (index_by_names_.size() < kMaxRememberedVolumes) index_by_names_.try_emplace(names, index_by_names_.size());
    const auto entry = index_by_names_.find(names);
    return (entry != index_by_names_.end() ? entry->second : absl::HashOf(names)) % thread_count_;
  }

 private:
  static constexpr size_t kMaxRememberedVolumes = 100'000;

  size_t thread_count_;
  std::mutex mutex_;
  std::map<std::pair<std::string, std::string>, size_t> index_by_names_;
};

}  // namespace fedpool::cli
