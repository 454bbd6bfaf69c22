#pragma once

#include "client/history/slot_search.h"

namespace fedpool::client {

// Reads within one epoch, and returns only settled versions unless options.first_skipped or Mode::kAnyVersions is set.
using SettledReader =
    std::function<Task<Result<BlockContents>>(Ownership&, BlockRange, QuorumRead::Mode, const RequestOptions&)>;

// The I/O of one epoch on the slots and the control block. Each write needs a write quorum, and waits for one. Every
// operation fails with kCancelled once the epoch has ended, and is never repeated in another.
class SlotWriter {
 public:
  struct Target {
    uint64_t offset = 0;  // From the live index to the address.
    // Unless it is kMaxVersion, the sources are the retained live versions below it.
    Version cut = kMaxVersion;
  };

  // `ownership` must outlive this object. `is_urgent` tells whether anything waits for the writes.
  SlotWriter(Ownership& ownership, SettledReader read_settled, std::function<bool()> is_urgent);

  [[nodiscard]] const BlockReader& get_reader() const { return read_blocks_; }
  // Returns the entries of a nonempty prefix of `blocks`, which are relative to `offset`.
  Task<Result<Locations>> list_entries(BlockRange blocks, uint64_t offset,
                                       QuorumRead::Mode mode = QuorumRead::Mode::kVersionsOnly);

  // `data` is empty unless `kind` is kData.
  Task<Status> write_blocks(BlockRange addresses, EntryKind kind, Buffer data = {});
  // Writes the contents of `sources`, holes included, by reference where it can.
  // A block without an intact copy is linked as it is, because its fault may end.
  Task<Status> copy_locations(const Locations& sources, Target target);
  // Turns a nonempty prefix of `addresses` into holes, with at most one write, and returns its end.
  Task<Result<uint64_t>> clear_prefix(BlockRange addresses);
  // Stores the present contents of `addresses` again, which must be in slots.
  Task<Status> rewrite_blocks(BlockRange addresses);
  // Unless this is set, as it is at first, no copy waits for a server that may have the only intact contents.
  void set_awaits_sources(bool awaits_sources) { awaits_sources_ = awaits_sources; }

 private:
  Task<Status> link_run(std::span<const Location> run, Target target);
  // Waits while an absent member or a salvage source may have the only intact copy, because no repair would find that
  // under the address of the entry. Only a single block is salvaged.
  Task<Result<BlockContents>> read_source(BlockRange addresses, Version first_skipped);
  [[nodiscard]] bool has_absent_member() const;
  // `source` is a part of `run`.
  Task<Status> copy_data(std::span<const Location> run, Location source, Version first_skipped, Target target);
  // Writes an unreadable entry if no write quorum has the version of `source`.
  Task<Status> link_corrupt_block(Location source, Target target);
  Task<Status> write_contents(const BlockContents& contents, uint64_t source_offset, Target target);
  Task<Status> wait_for_write_quorum();
  [[nodiscard]] bool is_settled_hole(const Extent& extent) const;
  [[nodiscard]] bool is_urgent() const { return is_urgent_() || ownership_.is_tail_congested(); }

  Ownership& ownership_;
  std::function<bool()> is_urgent_;
  BlockReader read_blocks_;
  bool awaits_sources_ = true;
};

}  // namespace fedpool::client
