#pragma once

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

// A small durable key-value map on the same device as the blocks: ledger, Raft logs, layouts.
// Queries see a change from the time it is durable.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // Applies `changes` atomically, and returns once they are durable. Commits become durable in the order in which they
  // started, even if their tasks are cancelled. Block data cannot use up the space for metadata. Fails with
  // kResourceExhausted if the map would grow past get_metadata_capacity_bytes().
  virtual Task<Status> commit_metadata(std::vector<MetadataChange> changes) = 0;

  [[nodiscard]] virtual std::optional<std::string> get_metadata(std::string_view key) const = 0;
  // Returns the (key, value) pairs whose key starts with `prefix`, sorted by key.
  [[nodiscard]] virtual std::vector<std::pair<std::string, std::string>> list_metadata(
      std::string_view prefix) const = 0;

  [[nodiscard]] virtual uint64_t get_metadata_capacity_bytes() const = 0;
  [[nodiscard]] virtual uint64_t get_metadata_used_bytes() const = 0;
  // A commit whose encoding is larger fails with kResourceExhausted.
  [[nodiscard]] virtual uint64_t get_max_commit_bytes() const { return get_metadata_capacity_bytes(); }
};

}  // namespace fedpool::store
