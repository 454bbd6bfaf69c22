#include "market/space_budget.h"

#include <fmt/core.h>

#include "base/test_hooks.h"
#include "market/bid.h"

namespace fedpool::market {
namespace {

using store::GrantUsage;
using store::WritePriority;

// A write raises the need for shared space by at most this multiple of its size: its blocks, and their rewrites.
constexpr uint64_t kMaxGrowthFactor = static_cast<uint64_t>(WritePriority::kPipelined);

// Returns twice the largest stripe of a grant. Beyond its allowance, a grant may retain that much for its oldest write
// and the rewrite of it. Otherwise servers could admit the oldest writes of different shards, and none would reach a
// quorum. No space is set aside for it, because the allowance of a grant of 800 MiB already holds as much.
uint64_t get_oldest_write_bytes(uint64_t own_bytes) { return 2 * std::clamp(own_bytes / 400, 64 * kKiB, kMiB); }

// The first object of a standby is free, like that of a replica.
constexpr uint64_t kFreeIndexCharge = 64 * kKiB;

uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

void add_usage(GrantUsage& total, const GrantUsage& usage, int sign = 1) {
  total.data_bytes += sign * usage.data_bytes;
  total.retained_bytes += sign * usage.retained_bytes;
  total.uncommitted_bytes += sign * usage.uncommitted_bytes;
}

// Returns the undo space that `usage` needs beyond `own_bytes`. The data of a standby has its own limit.
uint64_t compute_excess_bytes(const GrantUsage& usage, uint64_t own_bytes, WritePriority priority) {
  const uint64_t undo_bytes = usage.retained_bytes + (static_cast<uint64_t>(priority) - 1) * usage.uncommitted_bytes;
  return subtract_saturating(
      undo_bytes + (own_bytes == 0 ? 0 : usage.data_bytes),
      own_bytes + (priority == WritePriority::kPipelined ? 0 : get_oldest_write_bytes(own_bytes)));
}

}  // namespace

SpaceBudget::Reservation::~Reservation() {
  if (grant_) add_usage(grant_->reserved, usage_, -1);
}

void SpaceBudget::set_grant(GrantId grant_id, uint64_t capacity_bytes) {
  std::shared_ptr<Grant>& grant = grants_[grant_id];
  if (!grant) grant = std::make_shared<Grant>();
  grant->own_bytes = static_cast<uint64_t>((1 + kUndoAllowance) * static_cast<double>(capacity_bytes));
  spare_bytes_ = 0;
}

void SpaceBudget::consume_spare_bytes(uint64_t write_bytes) {
  spare_bytes_ = subtract_saturating(spare_bytes_, kMaxGrowthFactor * write_bytes);
}

bool SpaceBudget::try_reserve_growth(const std::shared_ptr<Grant>& grant, const GrantUsage& growth,
                                     Reservation& reservation, absl::FunctionRef<bool()> fits) {
  add_usage(grant->reserved, growth);
  if (!fits()) {
    add_usage(grant->reserved, growth, -1);
    return false;
  }
  reservation.grant_ = grant;
  reservation.usage_ = growth;
  consume_spare_bytes(std::max(growth.data_bytes + growth.retained_bytes, growth.uncommitted_bytes));
  return true;
}

bool SpaceBudget::fits_grant(const store::BlockWrite& write, const Grant& grant) const {
  return compute_excess_bytes(get_usage(write.object_id.grant_id, grant), grant.own_bytes, write.priority) == 0;
}

bool SpaceBudget::try_reserve_space(const store::BlockWrite& write, Reservation& reservation) {
  const auto entry = grants_.find(write.object_id.grant_id);
  // A write of zeros only moves blocks from the data to the undo log. No capacity bounds the extents of a standby.
  const auto fits_index = [&] {
    return entry->second->own_bytes > 0 || !write.link_sources.empty() || fits_standby_space(StandbyUse::kHedge);
  };
  if (entry == grants_.end() || (write.data.empty() && fits_index())) {
    consume_spare_bytes(std::min(write.blocks.size(), store::kMaxTransferBlocks) * kBlockBytes);
    return true;
  }
  const std::shared_ptr<Grant>& grant = entry->second;
  const uint64_t byte_count = write.data.size();
  return grant->own_bytes > 0 &&
         try_reserve_growth(grant, {byte_count, 0, write.is_reversible ? byte_count : 0}, reservation,
                            [&] { return spare_bytes_ >= kMaxGrowthFactor * byte_count || fits_grant(write, *grant); });
}

Task<Status> SpaceBudget::reserve_space(const store::BlockWrite& write, Reservation& reservation, StandbyUse use) {
  if (try_reserve_space(write, reservation)) co_return absl::OkStatus();
  const GrantId grant_id = write.object_id.grant_id;
  const std::shared_ptr<Grant> grant = grants_.at(grant_id);
  const bool is_standby = grant->own_bytes == 0;
  const bool has_data = !write.data.empty();
  const GrantUsage growth = has_data ? co_await compute_growth(write) : GrantUsage{};
  const bool is_overwrite = has_data ? growth.data_bytes == 0 : !co_await may_add_extents(write);
  const auto fits_server = [&] {
    if (is_standby && !is_overwrite && !fits_standby_space(use)) return false;
    return growth == GrantUsage{} || fits_grant(write, *grant) || fits_shared_space(write.priority);
  };
  if (try_reserve_growth(grant, growth, reservation, fits_server)) co_return absl::OkStatus();
  if (store_.release_versions(write.object_id, store::get_committed_versions(write.watermark))) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await metadata_.commit_metadata({}));
    if (try_reserve_growth(grant, growth, reservation, fits_server)) co_return absl::OkStatus();
  }
  if (!is_standby) FEDPOOL_COVER("market.undo_space_refused");
  const GrantUsage usage = get_usage(grant_id, *grant);
  co_return absl::ResourceExhaustedError(
      fmt::format("grant_id={:016x} has no space for write_bytes={}: data_bytes={} retained_bytes={} own_bytes={}",
                  to_number(grant_id), write.data.size(), usage.data_bytes, usage.retained_bytes, grant->own_bytes));
}

bool SpaceBudget::fits_standby_space(StandbyUse use) const {
  const StandbySpace space = get_standby_space();
  return space.standby_bytes <= space.limit_bytes / 8 * static_cast<uint64_t>(use);
}

StandbySpace SpaceBudget::get_standby_space() const {
  const Totals totals = compute_totals(WritePriority::kOldest);
  const bool is_store_full = static_cast<double>(store_.get_used_bytes()) >=
                             (1 - kCapacityReserve) * static_cast<double>(store_.get_capacity_bytes());
  return {.limit_bytes = subtract_saturating(totals.ungranted_bytes, totals.shared_undo_bytes),
          .standby_bytes = totals.standby_bytes,
          .shared_undo_bytes = totals.shared_undo_bytes,
          .blocks_granted_writes = is_store_full && totals.standby_bytes > totals.ungranted_bytes};
}

GrantUsage SpaceBudget::get_usage(GrantId grant_id, const Grant& grant) const {
  GrantUsage usage = store_.get_usage(grant_id);
  add_usage(usage, grant.reserved);
  return usage;
}

SpaceBudget::Totals SpaceBudget::compute_totals(WritePriority priority) const {
  Totals totals{.ungranted_bytes = store_.get_capacity_bytes()};
  for (const auto& [grant_id, grant] : grants_) {
    const GrantUsage usage = get_usage(grant_id, *grant);
    totals.ungranted_bytes = subtract_saturating(totals.ungranted_bytes, grant->own_bytes);
    if (grant->own_bytes == 0)
      totals.standby_bytes +=
          std::max(usage.data_bytes, subtract_saturating(store_.get_index_charge(grant_id), kFreeIndexCharge));
    totals.shared_undo_bytes += compute_excess_bytes(usage, grant->own_bytes, priority);
  }
  return totals;
}

bool SpaceBudget::fits_shared_space(WritePriority priority) {
  const Totals totals = compute_totals(priority);
  const uint64_t free_bytes = FEDPOOL_TEST_SWITCH("sold_out_undo_space")
                                  ? 0
                                  : subtract_saturating(totals.ungranted_bytes, totals.standby_bytes);
  // The other half is for the links and writes of zeros in flight, which have no reservation.
  if (priority == WritePriority::kPipelined)
    spare_bytes_ = subtract_saturating(free_bytes, totals.shared_undo_bytes) / 2;
  return totals.shared_undo_bytes <= free_bytes + store::kUndoSpareBlocks * kBlockBytes;
}

Task<bool> SpaceBudget::may_add_extents(const store::BlockWrite& write) {
  // The neighboring blocks show whether an extent ends with the write.
  const BlockRange blocks = kAllBlocks.intersect({subtract_saturating(write.blocks.begin, 1), write.blocks.end + 1});
  const Result<ExtentList> extents = co_await store_.read_extents(write.object_id, blocks, {}, 2);
  co_return std::ranges::none_of(extents.value_or(ExtentList()), [&](const Extent& extent) {
    return extent.blocks.intersect(write.blocks) == write.blocks &&
           (!extent.is_zero || extent.blocks == write.blocks || extent.version >= write.version);
  });
}

Task<GrantUsage> SpaceBudget::compute_growth(const store::BlockWrite& write) {
  GrantUsage growth{write.data.size(), 0, write.is_reversible ? write.data.size() : 0};
  // If the index cannot be read, all blocks count as new.
  const Result<ExtentList> extents =
      co_await store_.read_extents(write.object_id, write.blocks, {}, write.blocks.size());
  for (const Extent& extent : extents.value_or(ExtentList())) {
    const uint64_t byte_count = extent.blocks.size() * kBlockBytes;
    if (extent.is_zero && extent.version < write.version) continue;
    growth.data_bytes -= byte_count;
    if (extent.version == write.version) {
      if (write.is_reversible) growth.uncommitted_bytes -= byte_count;
    } else if (write.is_reversible || extent.version > write.version) {
      growth.retained_bytes += byte_count;
    }
  }
  co_return growth;
}

}  // namespace fedpool::market
