#include "vhost/guest_memory.h"

#include <algorithm>
#include <cstring>

#include "vhost/protocol.h"

namespace fedpool::vhost {

std::span<uint8_t> GuestMemory::find_prefix(uint64_t guest_address, uint64_t length) const {
  for (const MemoryRegion& region : regions_) {
    const uint64_t offset = guest_address - region.guest_address;
    if (offset < region.bytes.size())
      return region.bytes.subspan(offset, std::min(length, region.bytes.size() - offset));
  }
  return {};
}

bool GuestMemory::read_bytes(uint64_t guest_address, std::span<uint8_t> output) const {
  while (!output.empty()) {
    const std::span<uint8_t> part = find_prefix(guest_address, output.size());
    if (part.empty() || is_damaged()) return false;
    std::memcpy(output.data(), part.data(), part.size());
    output = output.subspan(part.size());
    guest_address += part.size();
  }
  return !is_damaged();
}

bool GuestMemory::write_bytes(uint64_t guest_address, ByteSpan input) {
  while (!input.empty()) {
    const std::span<uint8_t> part = find_prefix(guest_address, input.size());
    if (part.empty() || is_damaged()) return false;
    std::memcpy(part.data(), input.data(), part.size());
    mark_dirty(guest_address, part.size());
    input = input.subspan(part.size());
    guest_address += part.size();
  }
  return !is_damaged();
}

void GuestMemory::mark_dirty(uint64_t guest_address, uint64_t length) {
  if (!is_logging_) return;
  const uint64_t first_page = guest_address / kLogPageBytes;
  const uint64_t last_page = first_page + (guest_address % kLogPageBytes + length - 1) / kLogPageBytes;
  if (last_page / 8 >= dirty_log_.size()) return mark_damaged();
  for (uint64_t page = first_page; page <= last_page; ++page) {
    std::atomic_ref(dirty_log_[page / 8]).fetch_or(1 << page % 8);
  }
}

void GuestMemory::mark_all_dirty() {
  constexpr uint64_t kBytesPerLogByte = 8 * kLogPageBytes;
  if (!is_logging_) return;
  for (const MemoryRegion& region : regions_) {
    const uint64_t length = region.bytes.size();
    const uint64_t edge_length = std::min(length, kBytesPerLogByte);
    mark_dirty(region.guest_address, edge_length);
    mark_dirty(region.guest_address + length - edge_length, edge_length);
    const uint64_t begin = region.guest_address / kBytesPerLogByte + 1;
    const uint64_t end = (region.guest_address + length) / kBytesPerLogByte;
    if (begin < end && end <= dirty_log_.size()) std::ranges::fill(dirty_log_.subspan(begin, end - begin), 0xFF);
  }
}

uint8_t* GuestMemory::find_ring(uint64_t front_end_address, uint64_t length, size_t alignment) const {
  for (const MemoryRegion& region : regions_) {
    const uint64_t offset = front_end_address - region.front_end_address;
    if (offset >= region.bytes.size() || length > region.bytes.size() - offset) continue;
    uint8_t* const ring = &region.bytes[offset];
    return reinterpret_cast<uintptr_t>(ring) % alignment == 0 ? ring : nullptr;
  }
  return nullptr;
}

}  // namespace fedpool::vhost
