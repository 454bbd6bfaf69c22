#include "client/history/history_write.h"

#include "base/test_hooks.h"
#include "client/quorum/quorum_write.h"

namespace fedpool::client {
namespace {

// Longer than a store defers a write.
constexpr Duration kMaxDeferral = 400ms;

RequestOptions make_options(const Ownership& ownership) {
  return {.deadline = ownership.get_runtime().get_time() + kProgressTimeout};
}

}  // namespace

HistoryWrite::HistoryWrite(Ownership& ownership, BlockRange addresses, replication::EntryKind kind)
    : EpochWaiter(ownership), ownership_(ownership), addresses_(addresses) {
  ownership.skip_to_kind(kind);
  ownership.start_history_write(uncommitted_);
}

HistoryWrite::~HistoryWrite() {
  if (uncommitted_.is_linked()) ownership_.end_epoch();
}

void HistoryWrite::expedite_write() {
  if (!deferral_) return;
  deferral_.reset();
  changed_.notify_all();
}

Task<bool> HistoryWrite::send_reference(const ExtentList& sources, bool is_urgent) {
  const ShardRoute& route = ownership_.get_route();
  if (!is_urgent) {
    deferral_.emplace(ownership_.count_deferrable_write());
    co_await run_round(sources, /*is_deferrable=*/true);
    is_urgent = !deferral_;
    deferral_.reset();
  }
  // Zeros are their own data, and send_data() hedges them.
  if (is_urgent && !sources.empty()) co_await run_round(sources, /*is_deferrable=*/false);
  if (!route.is_write_quorum(stored_members_)) co_return false;
  ownership_.commit_write(uncommitted_);
  ownership_.schedule_watermark(stored_members_, 0);
  co_return true;
}

Task<bool> HistoryWrite::send_corrupt_reference(const ExtentList& sources) {
  has_corrupt_sources_ = true;
  return send_reference(sources, /*is_urgent=*/true);
}

Task<> HistoryWrite::run_round(const ExtentList& sources, bool is_deferrable) {
  const ShardRoute& route = ownership_.get_route();
  MemberRequests requests(ownership_, replication::FrameType::kWrite, addresses_, make_options(ownership_), *this);
  requests.get_header().version = uncommitted_.version;
  requests.get_header().probe_flags = replication::RequestHeader::kRewrite;
  if (is_deferrable) requests.get_header().probe_flags |= replication::RequestHeader::kDeferrable;
  if (has_corrupt_sources_) requests.get_header().probe_flags |= replication::RequestHeader::kCorruptSource;
  if (!sources.empty()) requests.set_link_sources(sources);
  requests.add_succeeded(stored_members_);
  for (const size_t index : MemberIndices(requests.get_unsent() & ~route.get_standbys())) requests.send_request(index);
  const Duration timeout = is_deferrable ? kMaxDeferral : kStallTime + route.estimate_write_delay();
  for (const TimePoint deadline = ownership_.get_runtime().get_time() + timeout;;) {
    stored_members_ = requests.get_succeeded();
    if (FEDPOOL_PLANTED_BUG("snapshot.commit_unanswered_link")) stored_members_ |= requests.get_pending();
    const MemberSet expected =
        requests.get_pending() & ~ownership_.get_stalled_members() & ~route.find_unresponsive(kStallTime);
    if (route.is_write_quorum(stored_members_) || expected.none() || ownership_.has_ended() ||
        (is_deferrable && !deferral_) || !co_await changed_.wait_until(deadline)) {
      co_return;
    }
  }
}

Task<Status> HistoryWrite::send_data(Buffer data) {
  QuorumWrite write(ownership_, addresses_, std::move(data), make_options(ownership_), uncommitted_, stored_members_);
  co_return co_await write.replicate(QuorumWrite::Goal::kWriteQuorum);
}

}  // namespace fedpool::client
