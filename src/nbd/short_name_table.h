#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <span>

#include "base/export_name.h"

namespace fedpool::nbd {

// Remembers which volume a client has reached by a short export name, until it closes that connection itself. A client
// that reconnects after the gateway has ended its connection then does not reach a later volume. Thread-safe.
class ShortNameTable {
 public:
  struct Entry {
    uint64_t key = 0;  // A hash of the cluster, the client and the short name. 0 if the entry is unused.
    uint64_t volume_hash = 0;
    int64_t process_id = 0;  // 0 for a client on another host.
  };

  // `entries` outlives the process, and is zero at first. A new entry replaces one without a connection if all are
  // used.
  explicit ShortNameTable(std::span<Entry> entries);

  static Entry make_entry(uint64_t cluster_id, std::string_view client_name, const ExportName& name);
  // Fails with kFailedPrecondition if the client may take the volume of `entry` for an earlier one.
  Status check_entry(const Entry& entry) const;
  // A connection by the full name shows that the client knows of its volume, and needs no entry.
  void erase_outdated_entry(const Entry& entry);
  void add_connection(const Entry& entry);
  void remove_connection(const Entry& entry, bool has_client_closed);

 private:
  struct Slot {
    size_t index = 0;
    size_t connection_count = 0;
    // A connection has ended without the client's close. A later one clears this only for a process, because that of a
    // host may be another client's.
    bool is_interrupted = false;
  };
  using SlotMap = absl::flat_hash_map<uint64_t, Slot>;

  [[nodiscard]] bool is_outdated(const Entry& entry) const;
  std::optional<size_t> allocate_index();
  void erase_entry(uint64_t key);

  mutable std::mutex mutex_;
  std::span<Entry> entries_;
  SlotMap slots_;  // By key.
  size_t next_index_ = 0;
};

}  // namespace fedpool::nbd
