#include "directory/holder_scan.h"

#include "directory/name_scan.h"

namespace fedpool::directory {
namespace {

constexpr size_t kMaxUnscannedServerCount = 512;
// 5,120 servers per second.
constexpr size_t kBatchSize = 128;
constexpr Duration kBatchInterval = 25ms;

}  // namespace

HolderScan::HolderScan(Runtime& runtime, rpc::Endpoint& endpoint, membership::FleetClient fleet)
    : runtime_(runtime), endpoint_(endpoint) {
  tasks_.spawn(list_addresses(std::move(fleet)));
}

Task<std::vector<Address>> HolderScan::find_candidates(std::string pool_name, size_t skipped_count) {
  while (!is_listed_) co_await changed_.wait();
  const std::vector<Address>& candidates =
      addresses_.size() <= kMaxUnscannedServerCount ? addresses_ : holders_by_name_[pool_name];
  while (candidates.size() == skipped_count && !is_complete()) {
    if (runtime_.get_time() >= next_batch_time_) start_batch();
    co_await sleep_until(runtime_, next_batch_time_);
  }
  co_return std::vector(candidates.begin() + static_cast<ptrdiff_t>(skipped_count), candidates.end());
}

Task<> HolderScan::list_addresses(membership::FleetClient fleet) {
  auto servers = (co_await fleet.list_servers()).value_or(std::vector<proto::ServerRecord>());
  if (servers.size() <= kMaxUnscannedServerCount) {
    next_index_ = servers.size();
  } else {
    // All gateways would otherwise call the same servers first.
    std::ranges::shuffle(servers, runtime_.get_random());
  }
  std::ranges::sort(servers, {}, &proto::ServerRecord::liveness);
  for (const proto::ServerRecord& record : servers) addresses_.push_back(record.server().address());
  is_listed_ = true;
  changed_.notify_all();
}

void HolderScan::start_batch() {
  next_batch_time_ = runtime_.get_time() + kBatchInterval;
  // The voters are then probably only late, and the caller asks them again.
  if (next_index_ >= kMaxUnscannedServerCount && endpoint_.get_round_trip().is_overloaded())
    next_index_ = addresses_.size();
  const size_t end_index = std::min(addresses_.size(), next_index_ + kBatchSize);
  while (next_index_ < end_index) tasks_.spawn(query_server(addresses_[next_index_++]));
}

Task<> HolderScan::query_server(Address address) {
  ++call_count_;
  // Background calls open at most 1,000 connections per second.
  const rpc::Priority priority =
      endpoint_.get_round_trip().is_overloaded() ? rpc::Priority::kBackground : rpc::Priority::kForeground;
  const Result<std::set<std::string>> names = co_await fetch_pool_names(endpoint_, address, priority);
  --call_count_;
  if (!names.ok()) co_return;
  for (const std::string& name : *names) holders_by_name_[name].push_back(address);
}

}  // namespace fedpool::directory
