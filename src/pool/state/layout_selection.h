#pragma once

// Applies a proto::LayoutSelection.

#include <absl/container/btree_map.h>

#include <set>
#include <string>

#include "base/ids.h"
#include "base/units.h"
#include "pool/state.pb.h"

namespace fedpool::pool {

// A server copies and sends this much of a catalog in about a millisecond.
inline constexpr uint64_t kCatalogPageBytes = 64 * kKiB;

using VolumeNameIndex = absl::btree_map<std::string, VolumeId>;

const proto::LayoutSelection& get_full_selection();

inline const std::string& get_record_name(const proto::VolumeLayout& volume) { return volume.name(); }
inline const std::string& get_record_name(const proto::PoolCredential& credential) { return credential.identity(); }

// Whether `selection` limits the records that it selects with has_all_volumes or has_all_credentials.
bool is_paged(const proto::LayoutSelection& selection);

// Counts the records of one page against the limits of a selection.
class PageBudget {
 public:
  explicit PageBudget(const proto::LayoutSelection& selection)
      : max_count_(selection.max_record_count() == 0 ? UINT64_MAX : selection.max_record_count()),
        max_bytes_(selection.max_page_bytes() == 0 ? UINT64_MAX : selection.max_page_bytes()) {}

  void add_record(const google::protobuf::MessageLite& record) { add_bytes(record.ByteSizeLong()); }
  void add_bytes(uint64_t encoded_bytes) {
    ++record_count_;
    byte_count_ += encoded_bytes + kRecordOverheadBytes;
  }
  [[nodiscard]] bool is_spent() const { return record_count_ >= max_count_ || byte_count_ >= max_bytes_; }

 private:
  // Stands for the allocations of a small record.
  static constexpr uint64_t kRecordOverheadBytes = 64;

  uint64_t max_count_;
  uint64_t max_bytes_;
  uint64_t record_count_ = 0;
  uint64_t byte_count_ = 0;
};

// Adds the volumes that `selection` has by name, or its page. `load_volume` maps a VolumeId to a VolumeLayout.
void add_indexed_volumes(proto::PoolLayout& layout, const VolumeNameIndex& name_index,
                         const proto::LayoutSelection& selection, const auto& load_volume) {
  if (selection.has_all_volumes()) {
    PageBudget budget(selection);
    for (auto entry = name_index.upper_bound(selection.after_name()); entry != name_index.end() && !budget.is_spent();
         ++entry) {
      budget.add_record(*layout.add_volumes() = load_volume(entry->second));
    }
    return;
  }
  std::set<VolumeId> volume_ids;
  for (const std::string& name : selection.volume_names()) {
    if (const auto entry = name_index.find(name); entry != name_index.end()) volume_ids.insert(entry->second);
  }
  for (const VolumeId volume_id : volume_ids) *layout.add_volumes() = load_volume(volume_id);
}

// Returns the identities of the credentials that `selection` names, unless it has all.
std::set<std::string_view> select_identities(const proto::LayoutSelection& selection);

// Erases the records that `selection` does not select, which a server of release 0.5.0 may have sent. Applies no limit.
void erase_unselected_records(proto::PoolLayout& layout, const proto::LayoutSelection& selection);

// Whether `snapshot` shows that the sender of `selection` has `config` or a newer one.
bool is_config_known(const proto::ShardConfig& config, const proto::PoolSnapshot& snapshot,
                     const proto::LayoutSelection& selection);

}  // namespace fedpool::pool
