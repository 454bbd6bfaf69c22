#include "client/volume/unwritten_shard_finder.h"

#include "base/test_hooks.h"
#include "runtime/parallel.h"
#include "runtime/scoped_increment.h"

namespace fedpool::client {
namespace {

constexpr Duration kProbeTimeout = 2s;

}  // namespace

bool UnwrittenShardFinder::overlaps_pending_request(BlockRange blocks) const {
  return std::ranges::any_of(pending_requests_, [&](const auto& request) { return request.blocks.overlaps(blocks); });
}

Task<> UnwrittenShardFinder::wait_for_pending_requests(BlockRange blocks) {
  PendingRequest request(pending_requests_, blocks);
  co_await wait_for_earlier_requests(request);
}

Task<> UnwrittenShardFinder::wait_for_earlier_requests(PendingRequest& request) {
  while (true) {
    const auto earlier =
        std::find_if(std::make_reverse_iterator(pending_requests_.iterator_to(request)),
                     std::make_reverse_iterator(pending_requests_.begin()),
                     [&](const PendingRequest& other) { return other.blocks.overlaps(request.blocks); });
    if (earlier.base() == pending_requests_.begin()) co_return;
    if (!earlier->finished) earlier->finished = std::make_shared<Condition>(scheduler_);
    const std::shared_ptr<Condition> finished = earlier->finished;
    co_await finished->wait();
  }
}

Task<UnwrittenShardFinder::ShardIndices> UnwrittenShardFinder::find_shards(BlockRange blocks,
                                                                           PersistentWriter* writer) {
  const TimePoint deadline = scheduler_.get_time() + kProbeTimeout;
  const uint64_t request_number = ++request_count_;
  if (waiting_blocks_.empty()) waiting_blocks_ = blocks;
  waiting_blocks_ = {std::min(waiting_blocks_.begin, blocks.begin), std::max(waiting_blocks_.end, blocks.end)};
  waiting_block_count_ += blocks.size();

  PendingRequest request(pending_requests_, blocks);
  Mutex::Guard lock = co_await mutex_.lock();
  // A probe that started before this request may have missed an acknowledged write.
  if (shared_probe_.request_count < request_number) {
    shared_probe_ = {request_count_, std::exchange(waiting_blocks_, {})};
    if (2 * std::exchange(waiting_block_count_, 0) >= shared_probe_.blocks.size()) {
      shared_probe_.indices = co_await probe_shards(shared_probe_.blocks, {}, writer, deadline);
    } else {
      shared_probe_.blocks = {};
    }
  }
  ShardIndices indices = shared_probe_.indices;
  const bool needs_own_probe = shared_probe_.blocks != blocks;
  while (needs_own_probe && probe_count_ >= kMaxConcurrentProbes) co_await probes_finished_.wait();
  lock.reset();
  if (needs_own_probe) indices = co_await probe_shards(blocks, std::move(indices), writer, deadline);
  co_await wait_for_earlier_requests(request);
  co_return indices;
}

Task<UnwrittenShardFinder::ShardIndices> UnwrittenShardFinder::probe_shards(BlockRange blocks,
                                                                            ShardIndices known_indices,
                                                                            PersistentWriter* writer,
                                                                            TimePoint deadline) {
  if (scheduler_.get_time() >= deadline) co_return known_indices;
  std::vector<ShardRange> ranges = map_.map_range(blocks);
  std::erase_if(ranges,
                [&](const ShardRange& range) { return std::ranges::binary_search(known_indices, range.shard_index); });
  const ScopedIncrement probes(probe_count_, &probes_finished_, ranges.size());
  co_await run_in_parallel(scheduler_, ranges.size(), kMaxConcurrentProbes, [&](size_t index) -> Task<> {
    if (!(co_await probe_shard_(ranges[index], writer, deadline)).value_or(false)) co_return;
    FEDPOOL_COVER("client.unwritten_range_found");
    known_indices.push_back(ranges[index].shard_index);
  });
  std::ranges::sort(known_indices);
  co_return known_indices;
}

}  // namespace fedpool::client
