#include "store/journal/commit_encoder.h"

namespace fedpool::store {

void encode_changes(std::span<const Change> changes, JournalWriter& journal, std::vector<DeviceWrite>& writes) {
  for (const Change& change : changes) {
    if (!change.data.empty()) append_writes(std::get<WriteRecord>(change.record).runs, change.data, writes);
    journal.append_record(change.record);
  }
}

CommitLayout encode_commit(std::span<const Change> changes, BlockAddress inline_tail, JournalWriter& journal,
                           BlockAllocator& allocator, std::vector<DeviceWrite>& writes) {
  CommitLayout layout{.confirmed_number = journal.get_durable_commit().number, .inline_tail = inline_tail};
  encode_changes(changes, journal, writes);
  if (layout.uses_tail_slot()) {
    if (!writes.empty()) allocator.renew_tail_areas();
    layout.mark = journal.commit_to_slot(allocator.list_tail_areas(), writes);
  } else {
    layout.mark = journal.commit_inline(inline_tail, writes);
  }
  layout.needs_confirmation = writes.size() > 1;
  coalesce_writes(writes);
  return layout;
}

}  // namespace fedpool::store
