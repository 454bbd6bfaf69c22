#include "store/journal/journal_writer.h"

namespace fedpool::store {

JournalWriter::JournalWriter(const Geometry& geometry, const Superblock& superblock)
    : geometry_(geometry),
      key_(superblock.journal_key),
      start_position_(superblock.checkpoint.start_position),
      page_number_(superblock.first_page_number),
      durable_commit_{.end_position = get_end_position()} {}

PageHeader JournalWriter::start_commit() {
  return {.key = key_,
          .commit_number = ++commit_count_,
          .durable_commit_number = durable_commit_.number,
          .durable_position = durable_commit_.end_position};
}

CommitMark JournalWriter::commit_inline(BlockAddress tail_address, std::vector<DeviceWrite>& writes) {
  PageHeader header = start_commit();
  return write_pages(header, {tail_address, 1}, writes);
}

CommitMark JournalWriter::commit_to_slot(std::span<const BlockRun> tail_areas, std::vector<DeviceWrite>& writes) {
  PageHeader header = start_commit();
  for (const BlockRun area : tail_areas) header.add_area(area);
  const uint32_t slot_index = slot_write_count_++ % kTailSlotCount;
  return write_pages(header, {kTailSlots.address + slot_index * kTailSlotBlocks, kTailSlotBlocks}, writes);
}

CommitMark JournalWriter::write_pages(PageHeader& header, BlockRun tail_run, std::vector<DeviceWrite>& writes) {
  const ByteSpan stream = unwritten_.get_bytes();
  const size_t full_page_count = stream.size() / kPagePayloadBytes;
  const size_t tail_bytes = stream.size() % kPagePayloadBytes;

  Buffer tail = Buffer::allocate(kBlockBytes);
  header.page_number = page_number_ + full_page_count;
  encode_page(header, stream.last(tail_bytes), tail.data());
  writes.push_back({tail_run.address, repeat_block(tail, tail_run.block_count)});

  for (size_t index = 0; index < full_page_count; ++index) {
    Buffer page = Buffer::allocate(kBlockBytes);
    header.page_number = page_number_++;
    encode_page(header, stream.subspan(index * kPagePayloadBytes, kPagePayloadBytes), page.data());
    writes.push_back({geometry_.get_page_address(header.page_number), repeat_block(page, geometry_.page_copy_count)});
  }
  if (full_page_count > 0) {
    unwritten_.clear();
    unwritten_.put_bytes({tail.data() + sizeof(PageHeader), tail_bytes});
  }
  reserved_bytes_ = 0;
  return {commit_count_, get_end_position()};
}

}  // namespace fedpool::store
