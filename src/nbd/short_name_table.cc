#include "nbd/short_name_table.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

namespace fedpool::nbd {

ShortNameTable::ShortNameTable(std::span<Entry> entries) : entries_(entries) {
  for (size_t index = 0; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    if (entry.key != 0 && !slots_.try_emplace(entry.key, Slot{.index = index, .is_interrupted = true}).second)
      entry = {};
  }
}

ShortNameTable::Entry ShortNameTable::make_entry(uint64_t cluster_id, std::string_view client_name,
                                                 const ExportName& name) {
  const std::hash<std::string> hash;
  Entry entry{hash(fmt::format("{} {} {}", cluster_id, client_name, name.to_short_string())) | 1, hash(name.unique_id)};
  if (!absl::SimpleAtoi(std::string(client_name), &entry.process_id)) entry.process_id = 0;
  return entry;
}

// A client that still has its earlier connection is not reconnecting.
bool ShortNameTable::is_outdated(const Entry& entry) const {
  const auto slot = slots_.find(entry.key);
  return slot != slots_.end() &&
         (slot->second.connection_count == 0 || (slot->second.is_interrupted && entry.process_id == 0)) &&
         entries_[slot->second.index].volume_hash != entry.volume_hash;
}

Status ShortNameTable::check_entry(const Entry& entry) const {
  const std::scoped_lock lock(mutex_);
  if (!is_outdated(entry)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "this client has lost its connection to an earlier volume of that name; use the export name POOL/VOLUME/ID");
}

void ShortNameTable::erase_outdated_entry(const Entry& entry) {
  const std::scoped_lock lock(mutex_);
  if (!is_outdated(entry)) return;
  Slot& slot = slots_.at(entry.key);
  slot.is_interrupted = false;
  if (slot.connection_count == 0) erase_entry(entry.key);
}

std::optional<size_t> ShortNameTable::allocate_index() {
  const bool is_full = slots_.size() == entries_.size();
  for (size_t count = 0; count < entries_.size(); ++count) {
    const size_t index = next_index_++ % entries_.size();
    if (is_full && slots_.at(entries_[index].key).connection_count == 0) erase_entry(entries_[index].key);
    if (entries_[index].key == 0) return index;
  }
  return std::nullopt;
}

void ShortNameTable::erase_entry(uint64_t key) { entries_[slots_.extract(key).mapped().index] = {}; }

void ShortNameTable::add_connection(const Entry& entry) {
  const std::scoped_lock lock(mutex_);
  if (!slots_.contains(entry.key)) {
    const std::optional<size_t> index = allocate_index();
    if (!index) return;
    slots_[entry.key].index = *index;
  }
  Slot& slot = slots_.at(entry.key);
  entries_[slot.index] = entry;
  ++slot.connection_count;
  if (entry.process_id != 0) slot.is_interrupted = false;
}

void ShortNameTable::remove_connection(const Entry& entry, bool has_client_closed) {
  const std::scoped_lock lock(mutex_);
  const auto position = slots_.find(entry.key);
  if (position == slots_.end() || position->second.connection_count == 0) return;
  Slot& slot = position->second;
  slot.is_interrupted |= !has_client_closed;
  if (--slot.connection_count == 0 && !slot.is_interrupted) erase_entry(entry.key);
}

}  // namespace fedpool::nbd
