#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>

#include "store/extent.h"

namespace fedpool::replication {

// Who may change the contents of one volume within one shard. A majority stores the record before that writer sends a
// write, so a writer that finds its own record knows that all higher versions are its writes, or copies of contents.
struct LastWriter {
  // Any number of writers, which need no further record.
  static constexpr uint64_t kShared = 0;

  Version version;  // At least that of every earlier write, and below the later ones. Zero: there is no record.
  uint64_t writer_id = kShared;
  // The writer had unfinished writes from before this record, which another writer may have replaced. Always set if
  // a gateway registers anything but one guest.
  bool has_earlier_writes = false;
  // The highest `version` with which the destination of a live migration has registered for the first time.
  Version migration_version;
  // The latest guest that has started with unfinished requests. Both sides of a migration have the same digest.
  struct Ring {
    uint32_t digest = 0;  // 0 if there is no such guest.
    uint16_t writer_tag = 0;
    bool is_migrated = false;  // The guest was the destination.

    bool operator==(const Ring&) const = default;
  } ring;
  // The latest epoch above that of `version` in which a writer has zeroed unwritten blocks, which stores no version.
  uint64_t zeroing_epoch = 0;

  bool operator==(const LastWriter&) const = default;

  [[nodiscard]] bool exists() const { return version != Version{}; }
  // No writer has zeroed unwritten blocks in a higher epoch.
  [[nodiscard]] uint64_t get_last_zeroing_epoch() const { return std::max(version.epoch, zeroing_epoch); }
  // Whether no other writer has written above `after`.
  [[nodiscard]] bool is_sole_writer(uint64_t id, Version after) const {
    return writer_id != kShared && writer_id == id && version <= after;
  }

  void merge(const LastWriter& other) {
    const Version migration = std::max(migration_version, other.migration_version);
    const uint64_t zeroing = std::max(zeroing_epoch, other.zeroing_epoch);
    if (std::tuple(other.version, other.writer_id == kShared) > std::tuple(version, writer_id == kShared))
      *this = other;
    migration_version = migration;
    zeroing_epoch = zeroing > version.epoch ? zeroing : 0;
  }
};

}  // namespace fedpool::replication
