#include "client/volume/bulk_window.h"

#include <algorithm>
#include <bit>

namespace fedpool::client {
namespace {

constexpr uint64_t kMinPieceBytes = 64 * kKiB;
constexpr double kMinLimitBytes = 2 * kMinPieceBytes;
constexpr double kMaxLimitBytes = 64 * kMiB;
// A limit that has been neither reached nor reduced for this long says nothing about the links.
constexpr Duration kLimitLifetime = 1s;
// An older transfer waits for a disk or a quorum, not for a link, and must not hold up those to other shards.
constexpr Duration kPermitLifetime = 100ms;
// Per sample, at no delay and at twice the target.
constexpr double kMaxGrowth = 0.05;
constexpr double kMaxReduction = 0.2;

}  // namespace

BulkWindow::Permit::Permit(BulkWindow& window, uint64_t byte_count)
    : window_(window), byte_count_(byte_count), expiry_time_(window.scheduler_.get_time() + kPermitLifetime) {
  window.permits_.push_back(*this);
  window.used_bytes_ += byte_count;
}

void BulkWindow::Permit::release() {
  unlink();
  window_.used_bytes_ -= std::exchange(byte_count_, 0);
  window_.released_.notify_all();
}

Task<std::unique_ptr<BulkWindow::Permit>> BulkWindow::acquire_permit(uint64_t byte_count) {
  const Mutex::Guard lock = co_await queue_.lock();
  if (scheduler_.get_time() > std::max(full_time_, reduction_time_) + kLimitLifetime) {
    limit_bytes_ = std::max(kInitialLimitBytes, static_cast<double>(used_bytes_));
  }
  while (static_cast<double>(used_bytes_) >= limit_bytes_) {
    full_time_ = scheduler_.get_time();
    if (full_time_ >= permits_.front().expiry_time_) {
      permits_.front().release();
    } else {
      co_await released_.wait_until(permits_.front().expiry_time_);
    }
  }
  co_return std::make_unique<Permit>(*this, byte_count);
}

uint64_t BulkWindow::get_piece_bytes() const {
  return std::max(kMinPieceBytes, std::bit_floor(static_cast<uint64_t>(limit_bytes_ / 2)));
}

void BulkWindow::handle_delay_sample(double ratio) {
  const bool was_full = full_time_ >= std::exchange(sample_time_, scheduler_.get_time());
  const double excess = std::min(1.0, ratio - 1);
  if (excess < 0 && !was_full) return;
  if (excess > 0) reduction_time_ = sample_time_;
  const double factor = 1 - excess * (excess > 0 ? kMaxReduction : kMaxGrowth);
  limit_bytes_ = std::clamp(limit_bytes_ * factor, kMinLimitBytes, kMaxLimitBytes);
}

}  // namespace fedpool::client
