#include "store/index/page_groups.h"

namespace fedpool::store {
namespace {

// A page has no blocks during a conversion.
bool is_tracked(const PageLocation& location) {
  return !location.runs.empty() &&
         (location.is_shared() || PageGroups::is_sparse(location.byte_count, location.get_block_count()));
}

}  // namespace

void PageGroups::add_page(const PageLocation& location, ObjectId object_id, uint32_t begin) {
  if (!is_tracked(location)) return;
  const BlockAddress address = location.runs.front().address;
  Group& group = groups_.try_emplace(address, Group{.block_count = location.get_block_count()}).first->second;
  group.members.push_back({object_id, begin, location.shared_offset});
  set_used_bytes(address, group, group.used_bytes + location.get_page_bytes());
}

bool PageGroups::remove_page(const PageLocation& location) {
  if (!is_tracked(location)) return true;
  const BlockAddress address = location.runs.front().address;
  Group& group = groups_.at(address);
  group.members.erase(std::ranges::find(group.members, location.shared_offset, &Member::shared_offset));
  set_used_bytes(address, group, group.used_bytes - location.get_page_bytes());
  if (!group.members.empty()) return false;
  groups_.erase(address);
  return true;
}

void PageGroups::visit_sparse_groups(absl::FunctionRef<bool(BlockAddress, const Group&)> visitor) const {
  for (const auto& [bytes_per_block, address] : sparse_groups_) {
    if (!visitor(address, groups_.at(address))) return;
  }
}

void PageGroups::set_used_bytes(BlockAddress address, Group& group, uint32_t used_bytes) {
  if (sparse_groups_.erase({group.used_bytes / group.block_count, address}) > 0) sparse_bytes_ -= group.used_bytes;
  group.used_bytes = used_bytes;
  if (group.members.empty() || !is_sparse(used_bytes, group.block_count)) return;
  sparse_groups_.insert({used_bytes / group.block_count, address});
  sparse_bytes_ += used_bytes;
}

}  // namespace fedpool::store
