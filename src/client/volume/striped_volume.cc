#include "client/volume/striped_volume.h"

#include <fmt/core.h>

#include <array>
#include <numeric>

#include "base/byte_queue.h"
#include "client/scoped_increment.h"
#include "runtime/parallel.h"

namespace fedpool::client {
namespace {

constexpr size_t kMaxConcurrentPieces = 64;
// Larger requests pass the BulkWindow.
constexpr uint64_t kMaxUnpacedBytes = 64 * kKiB;
constexpr uint64_t kMaxAllocationStripes = 65536;
constexpr Duration kMinWriteTimeout = 5s;

BlockRange get_covering_blocks(uint64_t offset, uint64_t length) {
  return {offset / kBlockBytes, divide_rounding_up(offset + length, kBlockBytes)};
}

}  // namespace

void StripedVolume::grow_map(VolumeMap map) {
  if (map.get_size_bytes() > map_.get_size_bytes()) map_ = std::move(map);
}

// No write to the lost part of a map was acknowledged, so the volume continues with the map that remains.
bool StripedVolume::verify_map(const proto::PoolLayout& layout, uint64_t rebuild_revision, bool has_new_locators) {
  if (layout_revision_ >= rebuild_revision) return true;
  const auto volume = std::ranges::find(layout.volumes(), to_number(volume_id_), &proto::VolumeLayout::volume_id);
  Result<VolumeMap> map = volume != layout.volumes().end() ? VolumeMap::create(*volume) : Result<VolumeMap>();
  is_map_lost_ = has_new_locators || !map.ok() || !map_.is_prefix_of(*map);
  if (is_map_lost_) {
    if (request_count_ > 0) return false;
    sessions_.clear();
    is_map_lost_ = !map.ok();
    if (map.ok()) map_ = *std::move(map);
  }
  layout_revision_ = layout.revision();
  return true;
}

// Its client may have closed an earlier connection, whose writes must not take effect after the new one's reads.
void StripedVolume::add_connection() {
  pool_->get_reporter().add_connection(volume_id_);
  for (const std::unique_ptr<ShardSession>& session : sessions_) {
    if (session) session->record_new_connection();
  }
}

ShardSession* StripedVolume::find_session(uint32_t shard_index) {
  return shard_index < sessions_.size() ? sessions_[shard_index].get() : nullptr;
}

template <typename Operation>
auto StripedVolume::call_session(uint32_t shard_index, TimePoint deadline, Operation operation)
    -> std::invoke_result_t<Operation, ShardSession&> {
  if (ShardSession* session = find_session(shard_index)) return operation(*session);
  return call_new_session(shard_index, deadline, operation);
}

template <typename Operation>
auto StripedVolume::call_new_session(uint32_t shard_index, TimePoint deadline, Operation operation)
    -> std::invoke_result_t<Operation, ShardSession&> {
  const Result<ShardLocator*> locator = co_await pool_->wait_for_locator(shard_index, deadline);
  if (!locator.ok()) co_return locator.status();
  sessions_.resize(std::max(sessions_.size(), size_t{shard_index} + 1));
  std::unique_ptr<ShardSession>& session = sessions_[shard_index];
  if (!session) session = std::make_unique<ShardSession>(**locator, volume_id_);
  co_return co_await operation(*session);
}

Task<Result<BlockContents>> StripedVolume::read_shard(ShardRange range, QuorumRead::Mode mode, RequestOptions options) {
  if (mode == QuorumRead::Mode::kData)
    pool_->record_shard_units(range.shard_index, count_io_units(range.blocks.size() * kBlockBytes));
  return call_session(range.shard_index, options.deadline,
                      [=](ShardSession& session) { return session.read_blocks(range.blocks, mode, options); });
}

Task<Status> StripedVolume::write_shard(uint32_t shard_index, ShardWrite write, RequestOptions options,
                                        const RequestOrigin& origin) {
  pool_->record_shard_units(shard_index, count_io_units(write.data.size()));
  return call_session(shard_index, options.deadline,
                      [=, &origin](ShardSession& session) { return session.write_blocks(write, options, origin); });
}

Task<std::unique_ptr<BulkWindow::Permit>> StripedVolume::acquire_read_permit(uint32_t shard_index,
                                                                             uint64_t byte_count) {
  std::unique_ptr<BulkWindow::Permit> permit = co_await pool_->get_bulk_window(false).acquire_permit(byte_count);
  const ShardSession* session = find_session(shard_index);
  if (session != nullptr && !session->is_read_quorum_reachable()) permit.reset();
  co_return permit;
}

template <typename CostFunction, typename Operation>
Task<Status> StripedVolume::run_requests(size_t count, const RequestOrigin* writer, bool is_large,
                                         CostFunction get_cost, Operation operation) {
  Runtime& runtime = pool_->get_runtime();
  PoolBudget& budget = pool_->get_budget();
  std::optional<TimePoint>& write_outage_time = pool_->get_write_outage_time();
  const bool is_write = writer != nullptr;
  PoolSession::PendingRequest request(*pool_, writer);
  Status status = co_await run_until_failure(runtime, count, kMaxConcurrentPieces, [&](size_t index) -> Task<Status> {
    const ShardCost cost = get_cost(index);
    request.io_units += cost.io_units;
    const auto is_blocked = [&] { return is_write && !find_session(cost.shard_index)->is_write_quorum_reachable(); };
    // A write without a quorum waits outside the budget and the window, where it would delay the requests behind it.
    while (true) {
      Duration timeout = request_timeout_;
      const ShardSession* session = find_session(cost.shard_index);
      if (is_write && (session == nullptr || session->has_queued_writes() || is_blocked())) {
        const TimePoint deadline = runtime.get_time() + timeout;
        const auto wait = [deadline](ShardSession& target) { return target.queue_for_write_quorum(deadline); };
        FEDPOOL_CO_RETURN_IF_ERROR(co_await call_session(cost.shard_index, deadline, wait));
        timeout = deadline - runtime.get_time();
      }
      PoolBudget::Ticket ticket = co_await budget.admit_request(cost.io_units, is_write, cost.request_bytes);
      std::unique_ptr<BulkWindow::Permit> permit;
      const bool is_paced = is_large || ticket.is_above_budget;
      if (is_paced && !is_write) {
        permit = co_await acquire_read_permit(cost.shard_index, cost.io_units * kIoUnitBytes);
      } else if (is_paced && !is_blocked()) {
        const double copy_count = pool_->get_layout().target().copies();
        permit = co_await pool_->get_bulk_window(true).acquire_permit(cost.io_units * copy_count * kIoUnitBytes);
      }
      // Members may answer and store nothing. The time in the queues then counts toward the timeout.
      if (const auto outage_time =
              is_write ? find_session(cost.shard_index)->find_write_outage(request.start_time) : std::nullopt) {
        write_outage_time = write_outage_time.value_or(*outage_time);
        timeout = std::min(timeout, *outage_time + request_timeout_ - runtime.get_time());
        if (find_session(cost.shard_index)->has_write_timed_out(runtime.get_time() + timeout)) {
          budget.refund_ticket(std::move(ticket));
          co_return absl::DeadlineExceededError(fmt::format("shard {} completes no write", cost.shard_index));
        }
      }
      if (!is_blocked()) {
        // The other shards probably share the cause, but a healthy one must have time to answer.
        if (is_write && write_outage_time) {
          const TimePoint deadline = std::max(*write_outage_time, request.start_time) + request_timeout_;
          timeout = std::min(timeout, std::max(kMinWriteTimeout, deadline - runtime.get_time()));
        }
        Status result =
            co_await operation(index, RequestOptions{runtime.get_time() + timeout, ticket.is_above_budget,
                                                     budget.was_exceeded_since(request.start_time), cost.io_units});
        if (is_write && result.ok()) write_outage_time.reset();
        co_return result;
      }
      budget.refund_ticket(std::move(ticket));
    }
  });
  request.unlink();
  pool_->record_request(request, status);
  co_return status;
}

template <typename Operation>
Task<Status> StripedVolume::run_pieces(uint64_t offset, uint64_t length, const RequestOrigin* writer,
                                       Operation operation) {
  const uint64_t piece_bytes =
      std::gcd(map_.get_stripe_blocks() * kBlockBytes, pool_->get_bulk_window(writer != nullptr).get_piece_bytes());
  const uint64_t first_piece = offset / piece_bytes;
  const auto get_piece = [=, this](size_t index) {
    const uint64_t begin = std::max(offset, (first_piece + index) * piece_bytes);
    const uint64_t piece_length = std::min(offset + length, (first_piece + index + 1) * piece_bytes) - begin;
    return Piece{map_.map_stripe(get_covering_blocks(begin, piece_length)), begin - offset, begin % kBlockBytes,
                 piece_length, index};
  };
  return run_requests(
      divide_rounding_up(offset + length, piece_bytes) - first_piece, writer, length > kMaxUnpacedBytes,
      [=](size_t index) {
        const Piece piece = get_piece(index);
        return ShardCost{piece.target.shard_index, count_io_units(length) * piece.length / length, length};
      },
      [=](size_t index, RequestOptions options) { return operation(get_piece(index), options); });
}

Task<Result<Buffer>> StripedVolume::read(uint64_t offset, uint64_t length) {
  Result<BufferList> buffers = co_await read_buffers(offset, length);
  if (!buffers.ok()) co_return buffers.status();
  ByteQueue bytes;
  for (Buffer& buffer : *buffers) bytes.push(std::move(buffer));
  co_return bytes.take_bytes(length);
}

Task<Result<BufferList>> StripedVolume::read_buffers(uint64_t offset, uint64_t length) {
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(offset, length));
  const ScopedIncrement request(request_count_);
  BufferList buffers;
  const auto read_piece = [&](Piece piece, RequestOptions options) -> Task<Status> {
    const Result<BlockContents> contents = co_await read_shard(piece.target, QuorumRead::Mode::kData, options);
    if (!contents.ok()) co_return contents.status();
    buffers.resize(std::max(buffers.size(), piece.index + 1));
    buffers[piece.index] = contents->data.empty() ? Buffer::allocate_zeroed(piece.length)
                                                  : contents->data.get_slice(piece.first_byte, piece.length);
    co_return absl::OkStatus();
  };
  FEDPOOL_CO_RETURN_IF_ERROR(co_await run_pieces(offset, length, nullptr, read_piece));
  co_return buffers;
}

Task<> StripedVolume::acquire_range(uint64_t offset, uint64_t length, TimePoint deadline, const RequestOrigin& origin) {
  if (!check_range(offset, length).ok()) co_return;
  const ScopedIncrement request(request_count_);
  const std::vector<ShardRange> ranges = map_.map_range(get_covering_blocks(offset, length));
  const auto open_epoch = [&](ShardSession& session, BlockRange blocks) {
    session.record_writer(origin, blocks);
    return session.open_epoch(deadline);
  };
  co_await run_in_parallel(pool_->get_runtime(), ranges.size(), kMaxConcurrentProbes, [&](size_t index) -> Task<> {
    (co_await call_session(ranges[index].shard_index, deadline, [&](ShardSession& session) {
      return open_epoch(session, ranges[index].blocks);
    })).IgnoreError();
  });
}

Task<Status> StripedVolume::write(uint64_t offset, Buffer data, const RequestOrigin& origin) {
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(offset, data.size()));
  const ScopedIncrement request(request_count_);
  if (const BlockRange blocks = get_covering_blocks(offset, data.size());
      unwritten_shard_finder_.overlaps_pending_request(blocks)) {
    co_await unwritten_shard_finder_.wait_for_pending_requests(blocks);
  }
  co_return co_await write_pieces(offset, data, origin);
}

Task<Status> StripedVolume::write_pieces(uint64_t offset, const Buffer& data, const RequestOrigin& origin) {
  return run_pieces(offset, data.size(), &origin, [&](const Piece& piece, RequestOptions options) {
    return write_shard(piece.target.shard_index,
                       {piece.target.blocks, data.get_slice(piece.request_offset, piece.length), piece.first_byte},
                       options, origin);
  });
}

Task<Result<bool>> StripedVolume::is_unwritten(ShardRange range, TimePoint deadline) {
  // Members answer from memory, so the budget is not charged.
  return call_session(range.shard_index, deadline,
                      [=](ShardSession& session) { return session.is_unwritten(range.blocks, {deadline}); });
}

Task<Status> StripedVolume::write_zeroes(uint64_t offset, uint64_t length, const RequestOrigin& origin) {
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(offset, length));
  const ScopedIncrement request(request_count_);
  // Zeroing unwritten blocks sends no write, but supersedes the waiting writes of a closed connection all the same.
  for (const ShardRange& range : map_.map_range(get_covering_blocks(offset, length))) {
    if (ShardSession* session = find_session(range.shard_index)) session->record_writer(origin, range.blocks);
  }
  const auto unwritten_shards = co_await unwritten_shard_finder_.find_shards(get_covering_blocks(offset, length));
  const uint64_t end = offset + length;
  const uint64_t head_end = std::min(end, round_up(offset, kBlockBytes));
  const uint64_t tail_begin = std::max(head_end, end - end % kBlockBytes);
  const std::array boundaries{offset, head_end, tail_begin, end};
  co_return co_await run_until_failure(pool_->get_runtime(), 3, 3, [&](size_t index) -> Task<Status> {
    const uint64_t part_offset = boundaries[index];
    const uint64_t part_length = boundaries[index + 1] - part_offset;
    if (part_length == 0) co_return absl::OkStatus();
    std::vector<ShardRange> ranges = map_.map_range(get_covering_blocks(part_offset, part_length));
    std::erase_if(ranges, [&](const ShardRange& range) {
      return std::ranges::binary_search(unwritten_shards, range.shard_index);
    });
    if (ranges.empty()) co_return absl::OkStatus();
    if (part_length < kBlockBytes)
      co_return co_await write_pieces(part_offset, Buffer::allocate_zeroed(part_length), origin);
    co_return co_await write_zero_blocks(std::move(ranges), origin);
  });
}

Task<Status> StripedVolume::write_zero_blocks(std::vector<ShardRange> ranges, const RequestOrigin& origin) {
  co_return co_await run_requests(
      ranges.size(), &origin, false, [&](size_t index) { return ShardCost{ranges[index].shard_index, 1}; },
      [&](size_t index, RequestOptions options) {
        return write_shard(ranges[index].shard_index, {ranges[index].blocks}, options, origin);
      });
}

Task<Result<std::vector<AllocationExtent>>> StripedVolume::get_allocation(uint64_t offset, uint64_t length) {
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(offset, length));
  const ScopedIncrement request(request_count_);
  length = std::min(length, kMaxAllocationStripes * map_.get_stripe_blocks() * kBlockBytes);
  const std::vector<ShardRange> ranges = map_.map_range(get_covering_blocks(offset, length));
  std::map<uint32_t, ExtentList> extents_by_shard;
  size_t zero_shard_count = 0;
  std::optional<PoolSession::PendingRequest> pending;
  // Members answer from memory, so the budget is not charged. Their replies load the links and this thread.
  const auto probe_shard = [&](size_t index) -> Task<Status> {
    const uint64_t max_extent_count = std::min<uint64_t>(ranges[index].blocks.size(), replication::kMaxListedExtents);
    const auto permit = co_await acquire_read_permit(ranges[index].shard_index, max_extent_count * sizeof(Extent));
    if (!pending) pending.emplace(*pool_).io_units = ranges.size();
    const RequestOptions options{pool_->get_runtime().get_time() + request_timeout_};
    Result<BlockContents> contents = co_await read_shard(ranges[index], QuorumRead::Mode::kVersionsOnly, options);
    if (!contents.ok()) co_return contents.status();
    zero_shard_count +=
        contents->get_blocks() == ranges[index].blocks && std::ranges::all_of(contents->extents, &Extent::is_zero);
    extents_by_shard[ranges[index].shard_index] = std::move(contents->extents);
    co_return absl::OkStatus();
  };
  const Status status =
      co_await run_until_failure(pool_->get_runtime(), ranges.size(), kMaxConcurrentProbes, probe_shard);
  pending->unlink();
  if (!status.ok()) {
    pending->io_units = 0;
    pool_->record_request(*pending, status);
    co_return status;
  }

  if (zero_shard_count == ranges.size()) co_return std::vector{AllocationExtent{length, true}};
  std::vector<AllocationExtent> allocation;
  for (uint64_t position = offset; position < offset + length;) {
    const uint64_t remaining_length = offset + length - position;
    const ShardRange stripe = map_.map_stripe(map_.clip_to_stripe(get_covering_blocks(position, remaining_length)));
    const ExtentList& extents = extents_by_shard[stripe.shard_index];
    if (stripe.blocks.begin >= extents.back().blocks.end) break;
    const Extent extent = replication::find_extent(extents, stripe.blocks.begin);
    const uint64_t extent_length = std::min(
        remaining_length, extent.blocks.intersect(stripe.blocks).size() * kBlockBytes - position % kBlockBytes);
    if (allocation.empty() || allocation.back().is_zero != extent.is_zero) allocation.push_back({0, extent.is_zero});
    allocation.back().length += extent_length;
    position += extent_length;
  }
  co_return allocation;
}

Status StripedVolume::check_range(uint64_t offset, uint64_t length) const {
  if (is_map_lost_) return absl::NotFoundError("a rebuild of the pool's group has lost the volume or its growth");
  if (length > 0 && offset <= get_size_bytes() && length <= get_size_bytes() - offset) return absl::OkStatus();
  return absl::OutOfRangeError(
      fmt::format("offset={} length={} is empty or outside size_bytes={}", offset, length, get_size_bytes()));
}

}  // namespace fedpool::client
