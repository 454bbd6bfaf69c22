#pragma once

#include <map>
#include <mutex>

#include "base/export_name.h"

namespace fedpool::cli {

// Assigns volumes to a gateway's threads in turn. All connections to one volume get the same thread, because otherwise
// the threads would hand its shards back and forth. Thread-safe.
class VolumeRouter {
 public:
  explicit VolumeRouter(size_t thread_count) : thread_count_(thread_count) {}

  size_t get_thread_index(const ExportName& name) {
    const std::scoped_lock lock(mutex_);
    if (index_by_names_.size() > kMaxRememberedVolumes) index_by_names_.clear();
    const size_t next_index = index_by_names_.size() % thread_count_;
    return index_by_names_.try_emplace({name.pool_name, name.volume_name}, next_index).first->second;
  }

 private:
  static constexpr size_t kMaxRememberedVolumes = 100'000;

  size_t thread_count_;
  std::mutex mutex_;
  std::map<std::pair<std::string, std::string>, size_t> index_by_names_;
};

}  // namespace fedpool::cli
