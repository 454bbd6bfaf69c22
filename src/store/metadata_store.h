#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/task.h"

namespace fedpool::store {

struct MetadataChange {
  std::string key;                   // Starts with the name of the owning module, as in "market/".
  std::optional<std::string> value;  // nullopt deletes the key.
};

// Each use of the map stops at its value in sixteenths of the space, so that the later ones have room.
enum class MetadataUse : uint8_t {
  kGrowth = 8,      // New pools, shards, volumes and credentials.
  kSeal = 11,       // The seals that gateways add.
  kPlacement = 12,  // New voters, and a grant's first seals, so that one pool's seals leave room for the others'.
  kRepair = 13,     // The grants of repairs.
  kReplica = 14,    // The layouts and seals that the present grants need.
  kEssential = 16,  // Elections, deletions, and records of a bounded size.
};

constexpr uint64_t get_metadata_limit_bytes(uint64_t space_bytes, MetadataUse use) {
  return space_bytes * static_cast<uint64_t>(use) / static_cast<uint64_t>(MetadataUse::kEssential);
}

// A small durable key-value map on the same device as the blocks: ledger, Raft logs, layouts.
// Queries see a change from the time it is durable.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // Applies `changes` atomically, and returns once they are durable. Commits become durable in the order in which they
  // started, even if their tasks are cancelled. Block data cannot use up the space for metadata. Fails with
  // kResourceExhausted if the map would grow past the limit of `use`.
  virtual Task<Status> commit_metadata_for(MetadataUse use, std::vector<MetadataChange> changes) = 0;
  Task<Status> commit_metadata(std::vector<MetadataChange> changes) {
    return commit_metadata_for(MetadataUse::kEssential, std::move(changes));
  }
  // Returns once damage to the earlier commits and block writes can no longer pass for a torn write, which a restart
  // would silently drop. Call it before acknowledging what no other server stores.
  virtual Task<Status> confirm_commits() { co_return absl::OkStatus(); }

  [[nodiscard]] virtual std::optional<std::string> get_metadata(std::string_view key) const = 0;
  // Returns the (key, value) pairs whose key starts with `prefix`, sorted by key.
  [[nodiscard]] virtual std::vector<std::pair<std::string, std::string>> list_metadata(
      std::string_view prefix) const = 0;

  [[nodiscard]] virtual uint64_t get_metadata_capacity_bytes() const = 0;
  // The capacity, and what the map can borrow from the block index at present.
  [[nodiscard]] virtual uint64_t get_metadata_space_bytes() const { return get_metadata_capacity_bytes(); }
  [[nodiscard]] virtual uint64_t get_metadata_used_bytes() const = 0;
  [[nodiscard]] uint64_t get_metadata_free_bytes(MetadataUse use) const {
    const uint64_t limit_bytes = get_metadata_limit_bytes(get_metadata_space_bytes(), use);
    return limit_bytes - std::min(limit_bytes, get_metadata_used_bytes());
  }
  // A commit whose encoding is larger fails with kResourceExhausted.
  [[nodiscard]] virtual uint64_t get_max_commit_bytes() const { return get_metadata_capacity_bytes(); }
};

}  // namespace fedpool::store
