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

// Returns the space that one pair takes: an upper bound of the encoded size of a record with only this pair.
constexpr uint64_t get_metadata_entry_bytes(std::string_view key, std::string_view value) {
  return key.size() + value.size() + 16;
}

// The stored and the reserved bytes may reach the value of a use, in eighths of the space.
enum class MetadataUse : uint8_t {
  kGrowth = 4,     // What is sold: new pools, shards, volumes and credentials.
  kRepair = 6,     // The reserve for the grants of repairs, and for new voters.
  kOverflow = 7,   // What peers have admitted: catalogs, and seals beyond their reservation.
  kEssential = 8,  // Reserved seals, and records of a bounded size. Only the stored bytes count.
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
  // Keeps `byte_count` free for `owner`, in place of its earlier reservation and until the store is closed. It always
  // succeeds, so check get_metadata_free_bytes() before the promise. The owner lowers it by what it commits.
  virtual void reserve_metadata(const std::string& /*owner*/, uint64_t /*byte_count*/) {}
  [[nodiscard]] virtual uint64_t get_metadata_reserved_bytes() const { return 0; }
  [[nodiscard]] uint64_t get_metadata_free_bytes(MetadataUse use) const {
    const uint64_t limit_bytes = get_metadata_limit_bytes(get_metadata_space_bytes(), use);
    const uint64_t reserved_bytes = use == MetadataUse::kEssential ? 0 : get_metadata_reserved_bytes();
    return limit_bytes - std::min(limit_bytes, get_metadata_used_bytes() + reserved_bytes);
  }
  // A commit whose encoding is larger fails with kResourceExhausted.
  [[nodiscard]] virtual uint64_t get_max_commit_bytes() const { return get_metadata_capacity_bytes(); }
};

}  // namespace fedpool::store
