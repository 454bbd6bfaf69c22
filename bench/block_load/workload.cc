#include "block_load/workload.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>

#include "base/check.h"

namespace fedpool::block_load {
namespace {

constexpr uint64_t kSectorBytes = 512;

// Writes incompressible bytes that depend only on `seed`, or zeros if it is 0.
void generate_bytes(uint64_t seed, std::span<uint8_t> output) {
  for (size_t offset = 0; offset < output.size(); offset += sizeof(seed)) {
    seed ^= seed << 13;
    seed ^= seed >> 7;
    seed ^= seed << 17;
    std::memcpy(&output[offset], &seed, sizeof(seed));
  }
}

}  // namespace

Workload::Workload(const WorkloadOptions& options, uint64_t volume_bytes, uint64_t seed)
    : options_(options),
      volume_bytes_(volume_bytes),
      random_(seed),
      phase_(options.is_verified ? Phase::kFill : Phase::kMeasure),
      slots_(options.queue_depth),
      free_slot_indices_(options.queue_depth),
      sector_seeds_(options.is_verified ? volume_bytes / kSectorBytes : 0) {
  FEDPOOL_CHECK(options.request_bytes % kSectorBytes == 0 && options.alignment_bytes % kSectorBytes == 0,
                "request_bytes={} and alignment_bytes={} must be multiples of {}", options.request_bytes,
                options.alignment_bytes, kSectorBytes);
  FEDPOOL_CHECK(options.request_bytes <= volume_bytes, "request_bytes={} exceeds volume_bytes={}",
                options.request_bytes, volume_bytes);
  if (options_.alignment_bytes == 0) options_.alignment_bytes = options.request_bytes;
  std::iota(free_slot_indices_.begin(), free_slot_indices_.end(), 0);
  for (Slot& slot : slots_) {
    slot.data.resize(options.get_max_request_bytes());
    generate_bytes(random_() | 1, slot.data);
  }
  if (!options.is_sequential) pass_stride_ = count_requests_per_pass() * 5 / 8 + 1;
  while (std::gcd(pass_stride_, count_requests_per_pass()) != 1) ++pass_stride_;
}

bool Workload::is_phase_exhausted(double now_s) const {
  if (phase_ != Phase::kMeasure) return started_count_ * kScanRequestBytes >= volume_bytes_;
  if (options_.is_single_pass && started_count_ == count_requests_per_pass()) return true;
  const double next_time_s = options_.request_rate > 0 ? arrival_time_s_ : now_s;
  return started_count_ > 0 && next_time_s >= start_time_s_ + options_.duration_s;
}

uint64_t Workload::draw_offset() {
  if (options_.is_sequential || options_.is_single_pass) {
    return started_count_ * pass_stride_ % count_requests_per_pass() * options_.request_bytes;
  }
  const uint64_t offset_count = (volume_bytes_ - options_.request_bytes) / options_.alignment_bytes + 1;
  return random_.draw_below(offset_count) * options_.alignment_bytes;
}

bool Workload::overlaps_running_request(const Request& request) const {
  return std::ranges::any_of(slots_, [&](const Slot& slot) {
    return slot.request.length > 0 && slot.request.offset < request.offset + request.length &&
           request.offset < slot.request.offset + slot.request.length;
  });
}

std::optional<Request> Workload::start_request(double now_s) {
  if (has_ended() || free_slot_indices_.empty()) return std::nullopt;
  if (is_phase_exhausted(now_s)) {
    if (free_slot_indices_.size() < slots_.size()) return std::nullopt;
    started_count_ = 0;
    phase_ = options_.is_verified ? static_cast<Phase>(static_cast<int>(phase_) + 1) : Phase::kEnded;
    return start_request(now_s);
  }

  Request request{.slot_index = free_slot_indices_.back()};
  Slot& slot = slots_[request.slot_index];
  if (phase_ == Phase::kMeasure) {
    if (started_count_ == 0) start_time_s_ = arrival_time_s_ = now_s;
    if (now_s < arrival_time_s_) return std::nullopt;
    request.operation = options_.operation;
    request.offset = draw_offset();
    request.length = options_.request_bytes;
    // Overlapping requests have no defined order.
    if (options_.is_verified && overlaps_running_request(request)) return std::nullopt;
    slot.scheduled_time_s = options_.request_rate > 0 ? arrival_time_s_ : now_s;
    if (options_.request_rate > 0) arrival_time_s_ += std::exponential_distribution(options_.request_rate)(random_);
  } else {
    request.operation = phase_ == Phase::kFill ? Operation::kWrite : Operation::kRead;
    request.offset = started_count_ * kScanRequestBytes;
    request.length = std::min(kScanRequestBytes, volume_bytes_ - request.offset);
  }
  if (request.operation == Operation::kWrite) request.data = ByteSpan(slot.data).first(request.length);
  slot.request = request;
  if (options_.is_verified && request.operation != Operation::kRead) record_write(slot);
  free_slot_indices_.pop_back();
  ++started_count_;
  return request;
}

// A trim must read as zeros too, which fedpool promises and NBD does not.
void Workload::record_write(Slot& slot) {
  const bool has_data = slot.request.operation == Operation::kWrite;
  for (uint64_t offset = 0; offset < slot.request.length; offset += kSectorBytes) {
    uint64_t& seed = sector_seeds_[(slot.request.offset + offset) / kSectorBytes];
    seed = has_data ? random_() | 1 : 0;
    if (has_data) generate_bytes(seed, std::span(slot.data).subspan(offset, kSectorBytes));
  }
}

void Workload::verify_read(const Request& request, ByteSpan data) {
  std::array<uint8_t, kSectorBytes> expected{};
  for (uint64_t offset = 0; offset < request.length; offset += kSectorBytes) {
    generate_bytes(sector_seeds_[(request.offset + offset) / kSectorBytes], expected);
    FEDPOOL_CHECK(std::ranges::equal(expected, data.subspan(offset, kSectorBytes)), "wrong data at offset={}",
                  request.offset + offset);
  }
  result_.verified_byte_count += request.length;
}

void Workload::finish_request(uint32_t slot_index, ByteSpan data, double now_s) {
  Slot& slot = slots_.at(slot_index);
  FEDPOOL_CHECK(slot.request.length > 0, "slot_index={} has no request in flight", slot_index);
  if (options_.is_verified && slot.request.operation == Operation::kRead) verify_read(slot.request, data);
  if (phase_ == Phase::kMeasure) {
    result_.latencies_us.push_back(static_cast<float>((now_s - slot.scheduled_time_s) * 1e6));
    result_.elapsed_s = now_s - start_time_s_;
  }
  slot.request = {};
  free_slot_indices_.push_back(slot_index);
}

std::optional<double> Workload::get_arrival_time() const {
  const bool is_waiting = phase_ == Phase::kMeasure && options_.request_rate > 0 && !free_slot_indices_.empty() &&
                          !is_phase_exhausted(arrival_time_s_);
  return is_waiting ? std::optional(arrival_time_s_) : std::nullopt;
}

}  // namespace fedpool::block_load
