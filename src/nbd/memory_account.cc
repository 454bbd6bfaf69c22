#include "nbd/memory_account.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace fedpool::nbd {
namespace {

constexpr uint64_t kMaxGuaranteedBytes = 2 * kMiB;
// Charges are rounded down to this, so that small requests rarely write the counters that the threads share.
constexpr uint64_t kChargeUnitBytes = 256 * kKiB;

// Returns the change of `charged_bytes`, modulo 2^64.
uint64_t update_charge(uint64_t& charged_bytes, uint64_t byte_count) {
  const uint64_t charge = byte_count / kChargeUnitBytes * kChargeUnitBytes;
  return charge - std::exchange(charged_bytes, charge);
}

}  // namespace

MemoryAccount::MemoryAccount(uint64_t limit_bytes, Usage& gateway, Usage& pool)
    : limit_bytes_(limit_bytes), gateway_(gateway), pool_(pool) {
  ++gateway_.connection_count;
}

MemoryAccount::~MemoryAccount() {
  set_held_bytes(0, 0);
  --gateway_.connection_count;
}

void MemoryAccount::set_held_bytes(uint64_t request_bytes, uint64_t unsent_bytes) {
  if (const uint64_t difference = update_charge(charged_request_bytes_, request_bytes))
    pool_.request_bytes += difference;
  held_bytes_ = request_bytes + unsent_bytes;
  const uint64_t difference = update_charge(charged_bytes_, held_bytes_);
  if (difference == 0) return;
  gateway_.in_flight_bytes += difference;
  pool_.in_flight_bytes += difference;
}

bool MemoryAccount::can_add_bytes(uint64_t byte_count) const {
  return (gateway_.in_flight_bytes + byte_count) + (pool_.in_flight_bytes + byte_count) <= limit_bytes_ / 2 ||
         held_bytes_ + byte_count <= get_guaranteed_bytes();
}

uint64_t MemoryAccount::get_guaranteed_bytes() const {
  const uint64_t free_bytes = limit_bytes_ - std::min(limit_bytes_, gateway_.in_flight_bytes.load());
  return std::clamp(std::bit_floor(free_bytes / (gateway_.connection_count + 1)), kBlockBytes, kMaxGuaranteedBytes);
}

}  // namespace fedpool::nbd
