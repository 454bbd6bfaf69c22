#pragma once

#include "store/index/block_index.h"

namespace fedpool::store {

// The objects of a BlockIndex as they were at the construction of this snapshot, which takes constant time. An index
// has one snapshot at most.
class ObjectSnapshot {
 public:
  using Entry = std::pair<ObjectId, std::shared_ptr<const BlockIndex::Object>>;

  explicit ObjectSnapshot(const BlockIndex& index);
  ObjectSnapshot(const ObjectSnapshot&) = delete;
  ~ObjectSnapshot() { index_.snapshot_ = nullptr; }

  // Returns each object once, in order, and then nullopt.
  std::optional<Entry> take_next_object();
  // The index calls this before it creates, changes or deletes an object.
  void preserve_object(ObjectId object_id);

 private:
  const BlockIndex& index_;
  std::optional<ObjectId> last_taken_id_;
  // Null for an object that did not exist.
  absl::btree_map<ObjectId, std::shared_ptr<const BlockIndex::Object>> preserved_objects_;
};

}  // namespace fedpool::store
