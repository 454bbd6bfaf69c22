#pragma once

#include <optional>

#include "base/status.h"
#include "vhost/protocol.h"
#include "vhost/segment_list.h"

namespace fedpool::vhost {

struct DescriptorChain {
  uint16_t head = 0;
  size_t descriptor_count = 0;
  SegmentList readable;
  SegmentList writable;
};

// The device's side of a split virtqueue. It validates all that it reads from the guest, and performs no system calls.
//
// Invariant, also if the process is killed between any two stores: the used ring lists the chains in flight in its
// entries from `idx` on. The driver reads no entry beyond `idx`, and has consumed the former contents of these. So the
// guest's memory alone tells a later gateway, on any host, what to resubmit (journal/vhost-user.md).
//
// The upper 15 bits of the used ring's `flags`, which a driver zeroes and then ignores, hold the other state that must
// migrate with the guest (journal/migrating-guests.md).
class Virtqueue {
 public:
  // Requires that `size` is a power of two, up to kMaxQueueSize. Call map_rings() and then recover_chains() next.
  Virtqueue(GuestMemory& memory, uint16_t size, bool has_event_index);

  // Call it again after each change of the memory table. After a failure, no other method may be called.
  Status map_rings(const RingAddresses& addresses);
  // Continues where the previous device of these rings ended. take_chain() returns the chains in flight first.
  void recover_chains();

  // These two describe the rings as recover_chains() has found them.
  [[nodiscard]] bool has_been_used() const { return has_been_used_; }
  // Whether a device has completed requests during a migration, and has not stopped in order since.
  [[nodiscard]] bool has_unsynchronized_log() const { return has_unsynchronized_log_; }
  // Whether the guest holds its exclusive volume, as of the latest set_holder() on any host.
  [[nodiscard]] bool is_holder() const;
  void set_holder(bool is_holder);
  // Records the rings' volume, and a rollback that the guest has seen, or 0.
  void bind_volume(std::string_view volume_id, uint64_t rollback_id);
  [[nodiscard]] bool is_bound() const;
  // Whether those were the arguments of the latest bind_volume() on any host. Also true for 1 of 4,093 others.
  [[nodiscard]] bool is_bound_to(std::string_view volume_id, uint64_t rollback_id) const;
  // Call when the front end is about to read the dirty log for the last time, or no longer needs it.
  void end_logging();
  // Makes has_unsynchronized_log() true for every later device, so that a refusal migrates with the guest.
  void mark_stale();

  [[nodiscard]] bool has_recovered_chain() const { return !recovered_heads_.empty(); }
  // Returns the value of mark_started() for the next chain if that is a recovered one, or 0. Those chains come first.
  [[nodiscard]] uint16_t get_next_writer_tag() const {
    return has_recovered_chain() ? entries_by_slot_[get_slot(*used_index_by_head_[recovered_heads_.back()])].writer_tag
                                 : 0;
  }
  // Whether the next chain was in flight or available at recover_chains().
  [[nodiscard]] bool has_inherited_chain() const { return has_recovered_chain() || inherited_available_count_ > 0; }
  // If this returns false, the driver kicks the queue for its next chain.
  [[nodiscard]] bool has_chain();
  // Requires has_chain(). Fails with kInvalidArgument if the driver has violated the protocol. A chain has at least one
  // writable byte.
  Result<DescriptorChain> take_chain();
  // Records that the request may take effect from now on. Requires a `head` in flight, and a nonzero `writer_tag`.
  void mark_started(uint16_t head, uint16_t writer_tag);
  // Requires that `head` is from take_chain(), and `written_bytes` is below 2 GiB.
  void complete_chain(uint16_t head, uint32_t written_bytes);
  // Whether the driver expects an interrupt for the completions since the previous call.
  [[nodiscard]] bool take_interrupt();

  [[nodiscard]] uint16_t get_used_index() const { return used_index_; }
  [[nodiscard]] uint16_t get_next_available_index() const { return next_available_index_; }

 private:
  // The private copy of an entry in flight.
  struct Entry {
    uint16_t head = 0;
    uint16_t available_index = 0;
    uint16_t writer_tag = 0;  // The upper half of `id`.
  };

  Result<DescriptorChain> read_chain(uint16_t head) const;
  [[nodiscard]] uint16_t count_entries() const;
  [[nodiscard]] std::vector<Entry> read_entries() const;
  void store_entry(uint16_t used_index, Entry entry);
  void store_end_index();
  void store_flags(uint16_t flags);
  void mark_used_ring_dirty();
  [[nodiscard]] size_t get_event_bytes() const { return has_event_index_ ? sizeof(uint16_t) : 0; }
  [[nodiscard]] uint16_t get_slot(uint16_t index) const { return index & (size_ - 1); }
  [[nodiscard]] uint16_t& get_available_event() const { return *reinterpret_cast<uint16_t*>(&used_->ring[size_]); }

  GuestMemory& memory_;
  uint16_t size_;
  bool has_event_index_;
  const vring_desc* descriptors_ = nullptr;
  vring_avail* available_ = nullptr;
  vring_used* used_ = nullptr;
  std::optional<uint64_t> log_address_;
  bool has_been_used_ = false;
  bool has_unsynchronized_log_ = false;
  bool is_stale_ = false;

  uint16_t flags_ = 0;
  uint16_t known_available_index_ = 0;  // The driver's `idx` when it was last read.
  uint16_t next_available_index_ = 0;
  uint16_t inherited_available_count_ = 0;
  uint16_t used_index_ = 0;
  uint16_t signaled_used_index_ = 0;
  std::vector<Entry> entries_by_slot_;
  std::vector<std::optional<uint16_t>> used_index_by_head_;  // Set for the chains in flight.
  std::vector<uint16_t> recovered_heads_;                    // The started ones last, and then the oldest.
};

}  // namespace fedpool::vhost
