#include "replication/epoch_record.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "replication/epoch.h"

namespace fedpool::replication {
namespace {

constexpr Duration kRetryDelay = 100ms;

std::string make_key(GrantId grant_id) { return fmt::format("replication/epoch/{:016x}", to_number(grant_id)); }
std::string format_epoch(uint64_t epoch) { return fmt::format("{:016x}", epoch); }

}  // namespace

// The epoch is below those of the first config.
store::MetadataChange make_initial_epoch_record(GrantId grant_id) {
  return {make_key(grant_id), format_epoch(kEpochsPerGeneration)};
}

EpochRecord::EpochRecord(Scheduler& scheduler, store::MetadataStore& metadata, GrantId grant_id,
                         std::function<void()> handle_commit)
    : scheduler_(scheduler), metadata_(metadata), key_(make_key(grant_id)), handle_commit_(std::move(handle_commit)) {}

uint64_t EpochRecord::load_epoch() const {
  uint64_t epoch = 0;
  return absl::SimpleHexAtoi(metadata_.get_metadata(key_).value_or(""), &epoch) ? epoch : 0;
}

void EpochRecord::raise_epoch(uint64_t epoch) {
  if (get_generation_start(epoch) <= requested_epoch_) return;
  requested_epoch_ = get_generation_start(epoch);
  if (commits_.is_empty()) commits_.spawn(run_commits());
}

bool EpochRecord::is_covered(uint64_t epoch) const { return get_generation_start(epoch) <= covered_epoch_; }

Task<> EpochRecord::cover_epoch(uint64_t epoch) {
  raise_epoch(epoch);
  while (!is_covered(epoch)) co_await covered_.wait();
}

Task<Status> EpochRecord::erase_record() {
  commits_.cancel_all();
  const bool may_exist = requested_epoch_ != 0;
  covered_epoch_ = requested_epoch_ = UINT64_MAX;
  covered_.notify_all();
  if (!may_exist) co_return absl::OkStatus();
  std::vector<store::MetadataChange> changes = {{key_}};
  co_return co_await metadata_.commit_metadata(std::move(changes));
}

// The value has a fixed size, so only the first commit can lack space.
Task<> EpochRecord::run_commits() {
  while (covered_epoch_ < requested_epoch_) {
    const uint64_t epoch = requested_epoch_;
    std::vector<store::MetadataChange> changes = {{key_, format_epoch(epoch)}};
    const Status status = co_await metadata_.commit_metadata(std::move(changes));
    if (status.ok() || (absl::IsResourceExhausted(status) && load_epoch() == 0)) {
      covered_epoch_ = epoch;
      covered_.notify_all();
      handle_commit_();
    } else {
      co_await sleep_for(scheduler_, kRetryDelay);
    }
  }
}

}  // namespace fedpool::replication
