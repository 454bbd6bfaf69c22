#include "store/journal/change.h"

#include "store/device_io.h"

namespace fedpool::store {

void Completion::finish(const Status& result) {
  status = result;
  is_finished = true;
  changed.notify_all();
}

void Change::report_awaiting_tail() const {
  if (completion && !std::exchange(completion->is_awaiting_tail, true)) completion->changed.notify_all();
}

void Change::finish(const Status& status) const {
  if (completion) completion->finish(status);
}

Change Change::split_prefix(uint64_t end) {
  Change prefix{.record = record};
  if (auto* discard = std::get_if<DiscardRecord>(&record)) {
    std::get<DiscardRecord>(prefix.record).blocks.end = discard->blocks.begin = end;
    return prefix;
  }
  auto& first = std::get<WriteRecord>(prefix.record);
  auto& second = std::get<WriteRecord>(record);
  first.blocks.end = second.blocks.begin = end;
  if (second.has_data()) {
    first.checksums.resize(first.blocks.size());
    second.checksums.erase(second.checksums.begin(), second.checksums.begin() + first.blocks.size());
    prefix.data = slice_blocks(data, 0, first.blocks.size());
    data = slice_blocks(data, first.blocks.size(), second.blocks.size());
  }
  return prefix;
}

}  // namespace fedpool::store
