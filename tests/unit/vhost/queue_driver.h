#pragma once

#include <atomic>
#include <cstring>
#include <optional>

#include "base/buffer.h"
#include "base/check.h"
#include "base/units.h"
#include "vhost/protocol.h"

namespace fedpool::vhost {

// The guest's side of one virtio-blk queue with an event index, for benchmarks and tests. Each request uses one of a
// fixed set of slots. Guest and front end addresses are offsets in the memory. Performs no system calls.
class QueueDriver {
 public:
  // Uses `memory` from `base_address` to get_end_address(), which must be zero there.
  QueueDriver(uint64_t base_address, uint16_t queue_size, uint64_t max_request_bytes)
      : size_(queue_size),
        descriptor_address_(base_address),
        available_address_(descriptor_address_ + size_ * sizeof(vring_desc)),
        used_address_(round_up(available_address_ + sizeof(vring_avail) + (size_ + 1) * sizeof(uint16_t), 64)),
        slot_address_(round_up(used_address_ + sizeof(vring_used) + size_ * sizeof(vring_used_elem) + 2, 64)),
        data_address_(round_up(slot_address_ + size_ * sizeof(Slot), kBlockBytes)),
        data_bytes_(round_up(max_request_bytes, kBlockBytes)) {}

  void set_memory(uint8_t* memory) { memory_ = memory; }
  [[nodiscard]] uint16_t get_size() const { return size_; }
  [[nodiscard]] uint64_t get_end_address() const { return data_address_ + size_ * data_bytes_; }
  [[nodiscard]] RingAddresses get_ring_addresses(uint32_t queue_index = 0) const {
    return {queue_index, kRingFlagLog, descriptor_address_, used_address_, available_address_, used_address_};
  }
  [[nodiscard]] std::span<uint8_t> get_data(uint16_t slot_index, uint64_t length) const {
    return {memory_ + data_address_ + slot_index * data_bytes_, length};
  }
  [[nodiscard]] uint8_t get_status(uint16_t slot_index) const { return get_slot(slot_index).status; }
  [[nodiscard]] vring_desc* get_descriptors(uint16_t slot_index) const { return get_slot(slot_index).descriptors; }
  [[nodiscard]] vring_avail& get_available_ring() const {
    return *reinterpret_cast<vring_avail*>(memory_ + available_address_);
  }
  [[nodiscard]] vring_used& get_used_ring() const { return *reinterpret_cast<vring_used*>(memory_ + used_address_); }

  // `type` is a VIRTIO_BLK_T_ value. A write takes its payload from get_data().
  void add_request(uint16_t slot_index, uint32_t type, uint64_t offset, uint32_t length) {
    const uint64_t address = slot_address_ + slot_index * sizeof(Slot);
    const bool has_range = type == VIRTIO_BLK_T_DISCARD || type == VIRTIO_BLK_T_WRITE_ZEROES;
    const uint16_t data_flags = VRING_DESC_F_NEXT | (has_range || type == VIRTIO_BLK_T_OUT ? 0 : VRING_DESC_F_WRITE);
    get_slot(slot_index) = {
        .descriptors = {{address + offsetof(Slot, header), sizeof(Slot::header), VRING_DESC_F_NEXT, 1},
                        has_range ? vring_desc{address + offsetof(Slot, range), sizeof(Slot::range), data_flags, 2}
                                  : vring_desc{data_address_ + slot_index * data_bytes_, length, data_flags, 2},
                        {address + offsetof(Slot, status), 1, VRING_DESC_F_WRITE, 0}},
        .header = {type, 0, offset / kSectorBytes},
        .range = {offset / kSectorBytes, static_cast<uint32_t>(length / kSectorBytes), 0}};
    reinterpret_cast<vring_desc*>(memory_ + descriptor_address_)[slot_index] = {address, sizeof(Slot::descriptors),
                                                                                VRING_DESC_F_INDIRECT, 0};
    get_available_ring().ring[available_index_++ % size_] = slot_index;
  }

  // Makes the added requests visible, and returns whether the device expects a kick.
  bool publish_requests() {
    const uint16_t previous_index = get_available_ring().idx;
    if (previous_index == available_index_) return false;
    std::atomic_ref(get_available_ring().idx) = available_index_;
    const uint16_t event_index = std::atomic_ref(*reinterpret_cast<uint16_t*>(&get_used_ring().ring[size_]));
    return vring_need_event(event_index, available_index_, previous_index) != 0;
  }

  // Returns the slot index of a completed request. After nullopt, the next completion causes an interrupt.
  std::optional<uint16_t> take_completion() {
    const std::atomic_ref device_index(get_used_ring().idx);
    if (device_index == used_index_) std::atomic_ref(get_available_ring().ring[size_]) = used_index_;
    if (device_index == used_index_) return std::nullopt;
    const uint32_t head = get_used_ring().ring[used_index_++ % size_].id;
    FEDPOOL_CHECK(head < size_, "a completion has head={}", head);
    return head;
  }

 private:
  struct Slot {
    vring_desc descriptors[3];
    virtio_blk_outhdr header;
    virtio_blk_discard_write_zeroes range;
    uint8_t status = 0xFF;
  };

  [[nodiscard]] Slot& get_slot(uint16_t index) const { return reinterpret_cast<Slot*>(memory_ + slot_address_)[index]; }

  uint8_t* memory_ = nullptr;
  uint16_t size_;
  uint64_t descriptor_address_;
  uint64_t available_address_;
  uint64_t used_address_;
  uint64_t slot_address_;
  uint64_t data_address_;
  uint64_t data_bytes_;
  uint16_t available_index_ = 0;
  uint16_t used_index_ = 0;
};

}  // namespace fedpool::vhost
