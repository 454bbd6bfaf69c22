#include "replication/fence_memory.h"

#include <atomic>

#include "base/test_hooks.h"
#include "replication/member_identity.h"

namespace fedpool::replication {

FenceMemory::FenceMemory(Runtime& runtime, uint64_t first_key, proto::ServerRef server,
                         const proto::DiskEvidence& evidence)
    : runtime_(runtime), first_key_(first_key), server_(std::move(server)), evidence_(evidence) {
  while (open_page()) {
  }
}

void FenceMemory::erase_epochs(Runtime& runtime, uint64_t first_key) {
  const FenceMemory fences(runtime, first_key, {}, proto::DiskEvidence::default_instance());
  for (const HostMemoryPtr& page : fences.pages_) {
    for (size_t index = 1; index < page->size(); index += 2) page->at(index) = 0;
  }
}

void FenceMemory::raise_epoch(GrantId grant_id, uint64_t epoch) {
  auto entry = slots_.find(grant_id);
  if (entry == slots_.end()) {
    if (free_slots_.empty() && !is_exhausted_) open_page();
    if (free_slots_.empty()) return;
    entry = slots_.emplace(grant_id, free_slots_.back()).first;
    free_slots_.pop_back();
    entry->second[0] = to_number(grant_id);
    std::atomic_signal_fence(std::memory_order_release);  // The process may be killed between the two stores.
  }
  entry->second[1] = std::max(entry->second[1], epoch);
}

void FenceMemory::erase_grant(GrantId grant_id) {
  if (const auto entry = slots_.extract(grant_id)) free_slots_.emplace_back(entry.mapped())[1] = 0;
}

uint64_t FenceMemory::get_epoch(GrantId grant_id) const {
  const auto entry = slots_.find(grant_id);
  return entry == slots_.end() || FEDPOOL_PLANTED_BUG("resume_without_fence") ? 0 : entry->second[1];
}

bool FenceMemory::may_resume(const proto::ShardMember& member) const {
  return slots_.contains(GrantId{member.grant_id()}) && has_writes_of(member);
}

bool FenceMemory::may_resume_after_reboot(const proto::ShardMember& member) const {
  return !may_be_clone_of(member) && member.disk_state() != proto::ShardMember::REMOVED && !is_suspended(member) &&
         !evidence_.is_rolled_back();
}

bool FenceMemory::may_be_clone_of(const proto::ShardMember& member) const {
  return may_be_clone(server_, evidence_, member);
}

bool FenceMemory::has_writes_of(const proto::ShardMember& member) const { return continues_member(evidence_, member); }

bool FenceMemory::open_page() {
  const HostMemoryPtr page = runtime_.open_host_memory(first_key_ + pages_.size());
  is_exhausted_ = !page;
  if (is_exhausted_) return false;
  pages_.push_back(page);
  for (size_t end = page->size(); end > 0; end -= 2) {
    uint64_t* slot = &page->at(end - 2);
    if (slot[1] == 0) {
      free_slots_.push_back(slot);
    } else {
      slots_[GrantId{slot[0]}] = slot;
    }
  }
  return page->at(page->size() - 2) != 0;
}

}  // namespace fedpool::replication
