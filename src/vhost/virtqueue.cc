#include "vhost/virtqueue.h"

#include <fmt/core.h>

#include <charconv>
#include <cstring>
#include <utility>

#include "base/checksum.h"
#include "base/test_hooks.h"

namespace fedpool::vhost {
namespace {

// The upper half of `len` in an entry in flight. No completion has such a length.
constexpr uint32_t kTagMask = 0xFFFF'0000;
// The lower half is the chain's index in the available ring.
constexpr uint32_t kInFlightTag = 0xFED0'0000;
// The lower half is the head with whose entry this one is being exchanged.
constexpr uint32_t kExchangeTag = 0xFED1'0000;

// For an entry that has lost its own during its completion.
constexpr uint16_t kUnknownWriterTag = 1;

// In the used ring's flags. Without the event index, the first is the lowest bit of the index at which the entries end.
constexpr uint16_t kEndParityFlag = 1 << 1;
constexpr uint16_t kLoggedFlag = 1 << 2;
constexpr uint16_t kHolderFlag = 1 << 3;
// The remaining bits are 0, or a checksum of the arguments of bind_volume().
constexpr int kChecksumShift = 4;
constexpr uint32_t kChecksumModulus = 4093;

// Linux ignores the queue size in an indirect table.
constexpr size_t kMaxChainLength = kMaxQueueSize;

template <typename Value>
Value load_field(Value& field) {
  return std::atomic_ref(field).load(std::memory_order_acquire);
}

template <typename Value>
void store_field(Value& field, std::type_identity_t<Value> value) {
  std::atomic_ref(field).store(value, std::memory_order_release);
}

// The IDs of a pool end in consecutive numbers, so any kChecksumModulus consecutive ones have different checksums. A
// rollback always changes the checksum, and never to that of the 1,023 nearest volumes on either side.
int compute_checksum(std::string_view volume_id, uint64_t rollback_id) {
  const size_t number_offset = volume_id.rfind('-') + 1;
  uint64_t number = 0;
  std::from_chars(volume_id.data() + number_offset, volume_id.data() + volume_id.size(), number);
  if (rollback_id != 0) number += 1024 + rollback_id % (kChecksumModulus - 2048);
  return static_cast<int>((compute_crc32c(to_bytes(volume_id.substr(0, number_offset))) + number) % kChecksumModulus) +
         1;
}

Status make_chain_error(uint16_t head, std::string_view cause) {
  return absl::InvalidArgumentError(fmt::format("the descriptor chain with head={} {}", head, cause));
}

}  // namespace

Virtqueue::Virtqueue(GuestMemory& memory, uint16_t size, bool has_event_index)
    : memory_(memory),
      size_(size),
      has_event_index_(has_event_index),
      entries_by_slot_(size),
      used_index_by_head_(size) {}

Status Virtqueue::map_rings(const RingAddresses& addresses) {
  descriptors_ = reinterpret_cast<vring_desc*>(
      memory_.find_ring(addresses.descriptor_address, size_ * sizeof(vring_desc), VRING_DESC_ALIGN_SIZE));
  available_ = reinterpret_cast<vring_avail*>(
      memory_.find_ring(addresses.available_address, sizeof(vring_avail) + size_ * sizeof(uint16_t) + get_event_bytes(),
                        VRING_AVAIL_ALIGN_SIZE));
  used_ = reinterpret_cast<vring_used*>(memory_.find_ring(
      addresses.used_address, sizeof(vring_used) + size_ * sizeof(vring_used_elem) + get_event_bytes(),
      VRING_USED_ALIGN_SIZE));
  log_address_ = (addresses.flags & kRingFlagLog) != 0 ? std::optional(addresses.log_address) : std::nullopt;
  if (descriptors_ != nullptr && available_ != nullptr && used_ != nullptr) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("a ring of queue_index={} is misaligned or outside the memory table", addresses.index));
}

// Without the event index, a driver need not reserve avail_event. The tags then end the list. They miss only a single
// entry that is partly completed.
uint16_t Virtqueue::count_entries() const {
  if (has_event_index_) return load_field(get_available_event()) - used_index_;
  const auto get_tag = [&](uint16_t offset) {
    return load_field(used_->ring[get_slot(used_index_ + offset)].len) & kTagMask;
  };
  const uint16_t max_count = std::min<uint16_t>(size_, load_field(available_->idx) - used_index_);
  uint16_t count = 1;
  while (count < max_count && get_tag(count) == kInFlightTag) ++count;
  if (count > 1 || get_tag(0) == kInFlightTag) return count;
  return is_bound() && ((flags_ & kEndParityFlag) != 0) != (used_index_ % 2 != 0) ? 1 : 0;
}

// Returns no entries for rings that no gateway has used, whose avail_event can have any value.
std::vector<Virtqueue::Entry> Virtqueue::read_entries() const {
  const uint16_t count = count_entries();
  if (count > size_ || count > static_cast<uint16_t>(load_field(available_->idx) - used_index_)) return {};
  std::vector<Entry> entries;
  std::optional<uint16_t> exchanged_head;
  for (uint16_t offset = 0; offset < count; ++offset) {
    vring_used_elem& element = used_->ring[get_slot(used_index_ + offset)];
    const uint32_t length = load_field(element.len);
    // The first entry may be partly completed.
    if (offset > 0 && (length & kTagMask) != kInFlightTag) return {};
    if ((length & kTagMask) == kExchangeTag) exchanged_head = length;
    const uint32_t id = load_field(element.id);
    entries.push_back({static_cast<uint16_t>(id), static_cast<uint16_t>(length), static_cast<uint16_t>(id >> 16)});
    const bool is_completed = (length & kTagMask) != kInFlightTag && (!exchanged_head || *exchanged_head == id);
    if (is_completed && entries.back().writer_tag == 0) entries.back().writer_tag = kUnknownWriterTag;
  }
  if (exchanged_head && std::ranges::count(entries, *exchanged_head, &Entry::head) == 0) {
    entries.front() = {*exchanged_head, entries.front().available_index, kUnknownWriterTag};
  }
  return entries;
}

void Virtqueue::recover_chains() {
  used_index_ = signaled_used_index_ = next_available_index_ = load_field(used_->idx);
  flags_ = load_field(used_->flags) & ~VRING_USED_F_NO_NOTIFY;
  has_been_used_ = flags_ != 0 || used_index_ != 0;
  has_unsynchronized_log_ = (flags_ & kLoggedFlag) != 0;
  std::vector<Entry> entries =
      FEDPOOL_PLANTED_BUG("vhost.assume_ordered_completion") ? std::vector<Entry>() : read_entries();
  std::erase_if(entries, [this](Entry entry) {
    if (entry.head >= size_ || used_index_by_head_[entry.head]) return true;
    store_entry(next_available_index_++, entry);
    return false;
  });
  known_available_index_ = next_available_index_;
  store_end_index();
  store_flags(flags_);
  inherited_available_count_ = std::min<uint16_t>(load_field(available_->idx) - next_available_index_, size_);
  std::ranges::sort(entries, {}, [this](Entry entry) {
    return std::pair<bool, uint16_t>(entry.writer_tag != 0, next_available_index_ - entry.available_index);
  });
  for (const Entry entry : entries) recovered_heads_.push_back(entry.head);
}

void Virtqueue::bind_volume(std::string_view volume_id, uint64_t rollback_id) {
  if (!is_bound_to(volume_id, rollback_id))
    store_flags(flags_ % (1 << kChecksumShift) | compute_checksum(volume_id, rollback_id) << kChecksumShift);
}

bool Virtqueue::is_bound() const { return flags_ >> kChecksumShift != 0; }

bool Virtqueue::is_bound_to(std::string_view volume_id, uint64_t rollback_id) const {
  return flags_ >> kChecksumShift == compute_checksum(volume_id, rollback_id);
}

bool Virtqueue::is_holder() const { return (flags_ & kHolderFlag) != 0; }

void Virtqueue::set_holder(bool is_holder) {
  if (is_holder != this->is_holder()) store_flags(flags_ ^ kHolderFlag);
}

void Virtqueue::end_logging() {
  if ((flags_ & kLoggedFlag) != 0 && !is_stale_) store_flags(flags_ & ~kLoggedFlag);
}

void Virtqueue::mark_stale() {
  if (!std::exchange(is_stale_, true)) store_flags(flags_ | kLoggedFlag);
}

void Virtqueue::store_flags(uint16_t flags) {
  store_field(used_->flags, flags_ = flags);
  mark_used_ring_dirty();
}

void Virtqueue::store_end_index() {
  if (has_event_index_) return store_field(get_available_event(), next_available_index_);
  flags_ = (flags_ & ~kEndParityFlag) | (next_available_index_ % 2 != 0 ? kEndParityFlag : 0);
  store_field(used_->flags, flags_);
}

bool Virtqueue::has_chain() {
  if (has_recovered_chain() || known_available_index_ != next_available_index_) return true;
  std::atomic_thread_fence(std::memory_order_seq_cst);  // The driver must see avail_event before `idx` is read.
  known_available_index_ = load_field(available_->idx);
  return known_available_index_ != next_available_index_;
}

Result<DescriptorChain> Virtqueue::take_chain() {
  if (has_recovered_chain()) {
    const uint16_t head = recovered_heads_.back();
    recovered_heads_.pop_back();
    return read_chain(head);
  }
  if (static_cast<uint16_t>(known_available_index_ - next_available_index_) > size_) {
    return absl::InvalidArgumentError(fmt::format("the available index has moved from {} to {} with queue_size={}",
                                                  next_available_index_, known_available_index_, size_));
  }
  const uint16_t head = load_field(available_->ring[get_slot(next_available_index_)]);
  if (head >= size_) return make_chain_error(head, "is outside the table");
  if (used_index_by_head_[head]) return make_chain_error(head, "is already in flight");
  Result<DescriptorChain> chain = read_chain(head);
  if (!chain.ok()) return chain;
  store_entry(next_available_index_, {head, next_available_index_});
  ++next_available_index_;
  if (inherited_available_count_ > 0) --inherited_available_count_;
  store_end_index();
  mark_used_ring_dirty();
  return chain;
}

Result<DescriptorChain> Virtqueue::read_chain(uint16_t head) const {
  DescriptorChain chain{.head = head};
  std::optional<uint64_t> indirect_address;
  uint32_t table_size = size_;
  for (uint16_t index = head;;) {
    if (index >= table_size) return make_chain_error(head, "leaves its table");
    if (++chain.descriptor_count > kMaxChainLength) return make_chain_error(head, "is too long or has a cycle");
    vring_desc descriptor{};
    if (!indirect_address) {
      std::memcpy(&descriptor, &descriptors_[index], sizeof(descriptor));
      std::atomic_signal_fence(std::memory_order_seq_cst);  // The compiler must not read the guest's copy again.
    } else if (!memory_.read_bytes(*indirect_address + index * sizeof(descriptor), get_writable_bytes(descriptor))) {
      return make_chain_error(head, "has an indirect table outside the memory table");
    }
    if ((descriptor.flags & VRING_DESC_F_INDIRECT) != 0) {
      if (indirect_address || (descriptor.flags & VRING_DESC_F_NEXT) != 0 || descriptor.len % sizeof(descriptor) != 0) {
        return make_chain_error(head, "has a malformed indirect descriptor");
      }
      indirect_address = descriptor.addr;
      table_size = descriptor.len / sizeof(descriptor);
      index = 0;
      continue;
    }
    const bool is_writable = (descriptor.flags & VRING_DESC_F_WRITE) != 0;
    if (!is_writable && chain.writable.get_size_bytes() > 0) {
      return make_chain_error(head, "has a readable descriptor after a writable one");
    }
    (is_writable ? chain.writable : chain.readable).add_segment(descriptor.addr, descriptor.len);
    if ((descriptor.flags & VRING_DESC_F_NEXT) == 0) break;
    index = descriptor.next;
  }
  if (chain.writable.get_size_bytes() == 0) return make_chain_error(head, "has no writable byte for its status");
  return chain;
}

void Virtqueue::store_entry(uint16_t used_index, Entry entry) {
  entries_by_slot_[get_slot(used_index)] = entry;
  used_index_by_head_[entry.head] = used_index;
  vring_used_elem& element = used_->ring[get_slot(used_index)];
  store_field(element.id, uint32_t{entry.writer_tag} << 16 | entry.head);
  store_field(element.len, kInFlightTag | entry.available_index);
}

void Virtqueue::mark_started(uint16_t head, uint16_t writer_tag) {
  const uint16_t used_index = used_index_by_head_[head].value_or(used_index_);
  store_entry(used_index, {head, entries_by_slot_[get_slot(used_index)].available_index, writer_tag});
  mark_used_ring_dirty();
}

void Virtqueue::complete_chain(uint16_t head, uint32_t written_bytes) {
  if (memory_.is_logging() && (flags_ & kLoggedFlag) == 0) store_flags(flags_ | kLoggedFlag);
  const uint16_t own_index = std::exchange(used_index_by_head_[head], std::nullopt).value_or(used_index_);
  vring_used_elem& first = used_->ring[get_slot(used_index_)];
  if (own_index != used_index_) {
    if (!FEDPOOL_PLANTED_BUG("vhost.skip_exchange_tag")) store_field(first.len, kExchangeTag | head);
    store_entry(own_index, entries_by_slot_[get_slot(used_index_)]);
    store_field(first.id, head);
  }
  store_field(first.len, written_bytes);
  store_field(first.id, head);
  store_field(used_->idx, ++used_index_);
  mark_used_ring_dirty();
}

bool Virtqueue::take_interrupt() {
  const uint16_t previous_index = std::exchange(signaled_used_index_, used_index_);
  if (previous_index == used_index_) return false;
  std::atomic_thread_fence(std::memory_order_seq_cst);  // The driver must see `idx` before its request is read.
  if (!has_event_index_) return (load_field(available_->flags) & VRING_AVAIL_F_NO_INTERRUPT) == 0;
  return vring_need_event(load_field(available_->ring[size_]), used_index_, previous_index) != 0;
}

void Virtqueue::mark_used_ring_dirty() {
  if (log_address_)
    memory_.mark_dirty(*log_address_, sizeof(vring_used) + size_ * sizeof(vring_used_elem) + get_event_bytes());
}

}  // namespace fedpool::vhost
