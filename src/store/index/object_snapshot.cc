#include "store/index/object_snapshot.h"

#include "base/test_hooks.h"

namespace fedpool::store {

ObjectSnapshot::ObjectSnapshot(const BlockIndex& index) : index_(index) {
  FEDPOOL_CHECK(index.snapshot_ == nullptr, "the index already has a snapshot");
  index.snapshot_ = this;
}

std::optional<ObjectSnapshot::Entry> ObjectSnapshot::take_next_object() {
  const BlockIndex::ObjectMap& objects = index_.get_objects();
  while (true) {
    const auto present = last_taken_id_ ? objects.upper_bound(*last_taken_id_) : objects.begin();
    if (present != objects.end()) preserved_objects_.insert(*present);
    if (preserved_objects_.empty()) return std::nullopt;
    Entry entry = std::move(*preserved_objects_.begin());
    preserved_objects_.erase(preserved_objects_.begin());
    last_taken_id_ = entry.first;
    if (entry.second) return entry;
  }
}

void ObjectSnapshot::preserve_object(ObjectId object_id) {
  if (object_id <= last_taken_id_ || FEDPOOL_PLANTED_BUG("store.checkpoint_later_leaves")) return;
  const auto [entry, is_new] = preserved_objects_.try_emplace(object_id);
  const BlockIndex::ObjectMap& objects = index_.get_objects();
  if (is_new && objects.contains(object_id)) entry->second = objects.at(object_id);
}

}  // namespace fedpool::store
