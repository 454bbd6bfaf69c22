#pragma once

#include <span>
#include <vector>

#include "store/device_io.h"
#include "store/format/journal_page.h"
#include "store/format/records.h"

namespace fedpool::store {

// Identifies a commit and the journal position after its records.
struct CommitMark {
  uint64_t number = 0;
  uint64_t end_position = 0;
};

// Turns records into journal pages. Performs no I/O.
class JournalWriter {
 public:
  JournalWriter(const Geometry& geometry, const Superblock& superblock);

  // Reserves space for a record of the next commit. `byte_count` must be at most get_free_bytes().
  void reserve_bytes(uint64_t byte_count) { reserved_bytes_ += byte_count; }
  void append_record(const JournalRecord& record) { encode_journal_record(record, unwritten_); }

  // Both end a commit, and append its tail and then its full pages to `writes`.
  CommitMark commit_inline(BlockAddress tail_address, std::vector<DeviceWrite>& writes);
  CommitMark commit_to_slot(std::span<const BlockRun> tail_areas, std::vector<DeviceWrite>& writes);

  // Records that all writes of `commit` and of the earlier commits have completed.
  void set_durable_commit(CommitMark commit) { durable_commit_ = commit; }
  // Allows reuse of the pages before `position`, once a checkpoint covers them.
  void set_start_position(uint64_t position) { start_position_ = position; }

  [[nodiscard]] CommitMark get_durable_commit() const { return durable_commit_; }
  [[nodiscard]] uint64_t get_capacity_bytes() const { return (geometry_.get_page_count() - 2) * kPagePayloadBytes; }
  [[nodiscard]] uint64_t get_used_bytes() const { return get_end_position() - start_position_; }
  [[nodiscard]] uint64_t get_free_bytes() const {
    return get_capacity_bytes() - std::min(get_capacity_bytes(), get_used_bytes() + reserved_bytes_);
  }

 private:
  [[nodiscard]] uint64_t get_end_position() const { return page_number_ * kPagePayloadBytes + unwritten_.size(); }
  PageHeader start_commit();
  CommitMark write_pages(PageHeader& header, BlockRun tail_run, std::vector<DeviceWrite>& writes);

  const Geometry& geometry_;
  JournalKey key_;
  uint64_t start_position_;
  // The stream from the start of page_number_, which is the first page not yet sent to the journal region.
  uint64_t page_number_;
  Encoder unwritten_;
  uint64_t reserved_bytes_ = 0;
  uint64_t commit_count_ = 0;
  uint64_t slot_write_count_ = 0;
  CommitMark durable_commit_;
};

}  // namespace fedpool::store
