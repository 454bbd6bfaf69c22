#include "client/volume/striped_volume.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "base/byte_queue.h"
#include "base/check.h"
#include "base/test_hooks.h"
#include "client/writer/persistent_writer.h"
#include "replication/shaped_store.h"
#include "runtime/parallel.h"
#include "runtime/scoped_increment.h"

namespace fedpool::client {
namespace {

constexpr size_t kMaxConcurrentPieces = 64;
// Larger requests pass the BulkWindow.
constexpr uint64_t kMaxUnpacedBytes = 64 * kKiB;
constexpr uint64_t kMaxAllocationStripes = 65536;
constexpr Duration kRegistrationInterval = 2s;

BlockRange get_covering_blocks(uint64_t offset, uint64_t length) {
  return {offset / kBlockBytes, divide_rounding_up(offset + length, kBlockBytes)};
}

}  // namespace

Result<Buffer> join_buffers(Result<BufferList> buffers, uint64_t length) {
  if (!buffers.ok()) return buffers.status();
  ByteQueue bytes;
  for (Buffer& buffer : *buffers) bytes.push(std::move(buffer));
  return bytes.take_bytes(length);
}

Buffer StripedVolume::Piece::extract_bytes(const Buffer& data, const encryption::BlockCipher* cipher) const {
  if (data.empty()) return Buffer::allocate_zeroed(length);
  if (cipher == nullptr) return data.get_slice(first_byte, length);
  return cipher->decrypt_blocks(target.shard_index, target.blocks.begin, data).get_slice(first_byte, length);
}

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
    sessions_.close_sessions();
    is_map_lost_ = !map.ok();
    if (map.ok()) map_ = *std::move(map);
  }
  layout_revision_ = layout.revision();
  return true;
}

// Its client may have closed an earlier connection, whose writes must not take effect after the new one's reads.
void StripedVolume::add_connection() {
  pool_->get_reporter().add_connection(volume_id_);
  sessions_.record_new_connection();
  if (connection_count_++ == 0) set_attached(true);
}

void StripedVolume::remove_connection() {
  pool_->get_reporter().remove_connection(volume_id_);
  if (--connection_count_ == 0) set_attached(false);
}

void StripedVolume::set_attached(bool is_attached) {
  get_claim().get_rollback_gate().set_attached(is_attached);
  if (attachment_listener_) attachment_listener_(is_attached);
}

StripedVolume::PieceLayout StripedVolume::make_piece_layout(uint64_t offset, uint64_t length, bool is_write) const {
  uint64_t piece_bytes = pool_->get_bulk_window(is_write).get_piece_bytes();
  if (const rpc::HostLink* link = pool_->get_host_link(); link != nullptr && is_write && length > kIoUnitBytes)
    piece_bytes = std::min(piece_bytes, link->outgoing.get_piece_bytes(pool_->get_layout().target().copies()));
  return {offset, length, std::gcd(map_.get_stripe_blocks() * kBlockBytes, piece_bytes)};
}

StripedVolume::Piece StripedVolume::get_piece(const PieceLayout& layout, size_t index) const {
  const uint64_t boundary = (layout.first_piece + index) * layout.piece_bytes;
  const uint64_t begin = std::max(layout.offset, boundary);
  const uint64_t length = std::min(layout.offset + layout.length, boundary + layout.piece_bytes) - begin;
  return {map_.map_stripe(get_covering_blocks(begin, length)),    begin - layout.offset, begin % kBlockBytes, length,
          count_io_units(layout.length) * length / layout.length, begin / kBlockBytes};
}

VolumeRequest StripedVolume::start_request(const RequestOrigin* writer, uint64_t payload_bytes) {
  return {*pool_,
          sessions_,
          writer,
          request_timeout_,
          payload_bytes > kMaxUnpacedBytes,
          {traffic_.get_tracker(), traffic_.get_budget(), writer, payload_bytes}};
}

template <typename Operation>
Task<Status> StripedVolume::run_pieces(size_t count, const Operation& operation) {
  return count == 1 ? operation(0) : run_until_failure(pool_->get_runtime(), count, kMaxConcurrentPieces, operation);
}

Task<Status> StripedVolume::read_piece(VolumeRequest& request, Piece piece, Buffer& output) {
  const auto [shard_index, blocks] = piece.target;
  Admission admission(request, shard_index, piece.io_units);
  while (std::optional<Task<>> wait = admission.advance_stage()) co_await *wait;
  FEDPOOL_CO_RETURN_IF_ERROR(admission.get_status());
  pool_->get_reporter().record_shard_units(shard_index, count_io_units(blocks.size() * kBlockBytes));
  // The clone may be flattened, and its source deleted, between the two reads.
  for (bool is_repeated = false;; is_repeated = true) {
    Result<BlockContents> contents =
        co_await admission.get_session().read_blocks(blocks, QuorumRead::Mode::kData, admission.get_options());
    if (!contents.ok()) co_return contents.status();
    // The read may have needed the fence that reports the retention.
    if (get_claim().get_record().is_retained()) co_return absl::NotFoundError("the volume is deleted and retained");
    if (source_) {
      Result<Buffer> data = co_await source_->read_inherited(
          {blocks, std::move(contents->data), list_inherited_ranges(contents->extents)}, piece.first_volume_block,
          admission.get_options());
      if (absl::IsDataLoss(data.status()) && !is_repeated) continue;
      if (!data.ok()) co_return data.status();
      contents->data = *std::move(data);
    }
    FEDPOOL_CHECK(!lacks_cipher(), "volume_id={} is read without its key", to_number(volume_id_));
    output = piece.extract_bytes(contents->data, get_cipher());
    co_return absl::OkStatus();
  }
}

Task<Status> StripedVolume::write_piece(VolumeRequest& request, uint32_t shard_index, ShardWrite write,
                                        double io_units) {
  WriteRequest* const write_request = write.request = request.write_request;
  const BlockRange blocks = write.blocks;
  if (write_request != nullptr && write_request->has_piece(shard_index, blocks)) co_return absl::OkStatus();
  Admission admission(request, shard_index, io_units);
  while (std::optional<Task<>> wait = admission.advance_stage()) co_await *wait;
  FEDPOOL_CO_RETURN_IF_ERROR(admission.get_status());
  pool_->get_reporter().record_shard_units(shard_index, count_io_units(write.data.size()));
  ShardSession& session = admission.get_session();
  FEDPOOL_CHECK(!lacks_cipher(), "volume_id={} is written without its key", to_number(volume_id_));
  write.cipher = get_cipher();
  Task<Status> operation =
      write.data.empty() ? session.write_zeroes(write.blocks, admission.get_options(), *request.origin, write_request)
                         : session.write_blocks(std::move(write), admission.get_options(), *request.origin);
  Status status = co_await operation;
  if (status.ok()) pool_->get_write_outage_time().reset();
  if (status.ok() && write_request != nullptr) write_request->record_piece(shard_index, blocks);
  co_return status;
}

// The source is read between two attempts, so that its outage keeps no lock and no epoch of the clone.
Task<Status> StripedVolume::write_partial_clone_piece(VolumeRequest& request, Piece piece, ShardWrite write) {
  const Status status = co_await write_piece(request, piece.target.shard_index, write, piece.io_units);
  if (status != make_inheritance_error()) co_return status;
  FEDPOOL_COVER("clone.partial_write_reads_source");
  write.source_data = Buffer::allocate_zeroed(write.blocks.size() * kBlockBytes);
  Status source_status;
  for (const BlockRange edge : write.list_edges()) {
    for (uint64_t index = edge.begin; index < edge.end; ++index) {
      const BlockRange block{index, index + 1};
      const uint64_t block_offset = index - write.blocks.begin;
      const Result<Buffer> data = co_await source_->read_inherited(
          {block, {}, {block}}, piece.first_volume_block + block_offset,
          {.deadline = get_request_deadline(), .is_above_rate = !request.pending.is_within_budget()});
      source_status.Update(data.status());
      if (data.ok()) replication::copy_blocks(*data, write.source_data, block_offset);
      // The clone may have its own contents of this block.
      if (!data.ok()) write.unread_source_blocks.push_back(block);
    }
  }
  const Status final_status = co_await write_piece(request, piece.target.shard_index, std::move(write), piece.io_units);
  co_return final_status == make_inheritance_error() ? source_status : final_status;
}

Task<Result<Buffer>> StripedVolume::read(uint64_t offset, uint64_t length) {
  co_return join_buffers(co_await read_buffers(offset, length), length);
}

Task<Result<BufferList>> StripedVolume::read_part(uint64_t offset, uint64_t length, bool is_later_part) {
  if (std::optional<Task<>> wait = traffic_.throttle_request({length, is_later_part})) co_await *wait;
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(offset, length));
  const ScopedIncrement in_progress(request_count_);
  VolumeRequest request = start_request(nullptr, length);
  const PieceLayout layout = make_piece_layout(offset, length, /*is_write=*/false);
  BufferList buffers(layout.piece_count);
  const Status status = co_await run_pieces(
      layout.piece_count, [&](size_t index) { return read_piece(request, get_piece(layout, index), buffers[index]); });
  request.pending.record_result(status);
  FEDPOOL_CO_RETURN_IF_ERROR(status);
  co_return buffers;
}

Task<> StripedVolume::acquire_range(uint64_t offset, uint64_t length, TimePoint deadline, const RequestOrigin& origin) {
  if (!check_range(offset, length).ok() || !get_claim().may_write(origin)) co_return;
  const ScopedIncrement in_progress(request_count_);
  const std::vector<ShardRange> ranges = map_.map_range(get_covering_blocks(offset, length));
  co_await run_in_parallel(pool_->get_runtime(), ranges.size(), kMaxConcurrentProbes, [&](size_t index) -> Task<> {
    const Result<ShardSession*> session = co_await sessions_.open_session(ranges[index].shard_index, deadline);
    if (!session.ok()) co_return;
    (*session)->record_writer(origin, ranges[index].blocks);
    (co_await (*session)->open_epoch(deadline)).IgnoreError();
  });
}

Task<uint64_t> StripedVolume::observe_writers() {
  if (is_map_lost_ || !pool_->get_endpoint().is_version_gate_open()) co_return 0;
  const ScopedIncrement in_progress(request_count_);
  const TimePoint deadline = pool_->get_runtime().get_time() + kHandoverTimeout * 3 / 2;
  const std::vector<ShardRange> ranges = map_.map_range(get_covering_blocks(0, get_size_bytes()));
  uint64_t fence_count = 0;
  co_await run_in_parallel(pool_->get_runtime(), ranges.size(), kMaxConcurrentProbes, [&](size_t index) -> Task<> {
    const Result<ShardSession*> session = co_await sessions_.open_session(ranges[index].shard_index, deadline);
    if (!session.ok()) co_return;
    co_await (*session)->observe_writers(deadline);
    fence_count = (*session)->get_locator().get_pool().gateway.fence_count;
  });
  co_return fence_count;
}

Task<Status> StripedVolume::write_part(WriteRequest& request, uint64_t offset, uint64_t length, Buffer data,
                                       const RequestOrigin& origin) {
  const bool is_later_part = request.has_started_part();
  request.start_part(offset);
  return data.empty() ? zero_bytes(offset, length, origin, &request, is_later_part)
                      : write_bytes(offset, std::move(data), origin, &request, is_later_part);
}

Task<> StripedVolume::register_writer(PersistentWriter& writer) {
  Runtime& runtime = pool_->get_runtime();
  for (uint64_t registered_bytes = 0;; co_await sleep_until(runtime, runtime.get_next_tick(kRegistrationInterval))) {
    const uint64_t size_bytes = get_size_bytes();
    if (size_bytes == registered_bytes || is_map_lost_ || !pool_->get_endpoint().is_version_gate_open()) continue;
    const ScopedIncrement in_progress(request_count_);
    std::vector<ShardRange> ranges = map_.map_range(get_covering_blocks(0, size_bytes));
    const auto is_registered = [&](const ShardRange& range) { return writer.is_registered(range.shard_index); };
    std::erase_if(ranges, is_registered);
    const TimePoint deadline = get_request_deadline();
    co_await run_in_parallel(runtime, ranges.size(), kMaxConcurrentProbes, [&](size_t index) -> Task<> {
      const Result<ShardSession*> session = co_await sessions_.open_session(ranges[index].shard_index, deadline);
      if (session.ok()) (co_await (*session)->register_writer(writer, deadline)).IgnoreError();
    });
    if (std::ranges::all_of(ranges, is_registered)) registered_bytes = size_bytes;
  }
}

Task<Status> StripedVolume::write_bytes(uint64_t offset, Buffer data, const RequestOrigin& origin,
                                        WriteRequest* write_request, bool is_later_part) {
  if (std::optional<Task<>> wait = traffic_.throttle_request({data.size(), is_later_part})) {
    const ScopedIncrement throttled = origin.count_throttled_write();
    co_await *wait;
  }
  // A refused write holds no budget, and counts as no miss.
  if (!get_claim().may_write(origin))
    FEDPOOL_CO_RETURN_IF_ERROR(co_await get_claim().acquire_volume(origin, get_request_deadline()));
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(offset, data.size()));
  const ScopedIncrement in_progress(request_count_);
  if (const BlockRange blocks = get_covering_blocks(offset, data.size());
      unwritten_shard_finder_.overlaps_pending_request(blocks)) {
    co_await unwritten_shard_finder_.wait_for_pending_requests(blocks);
  }
  VolumeRequest request = start_request(&origin, data.size());
  request.write_request = write_request;
  Status status = co_await write_pieces(request, offset, data);
  request.pending.record_result(status);
  co_return status;
}

Task<Status> StripedVolume::write_pieces(VolumeRequest& request, uint64_t offset, const Buffer& data) {
  const PieceLayout layout = make_piece_layout(offset, data.size(), /*is_write=*/true);
  return run_pieces(layout.piece_count, [this, &request, &data, layout](size_t index) {
    const Piece piece = get_piece(layout, index);
    ShardWrite write{piece.target.blocks, data.get_slice(piece.request_offset, piece.length), piece.first_byte};
    if (source_ && write.is_partial()) return write_partial_clone_piece(request, piece, std::move(write));
    return write_piece(request, piece.target.shard_index, std::move(write), piece.io_units);
  });
}

// Members answer from memory, so the budget is not charged.
Task<Result<bool>> StripedVolume::is_unwritten(ShardRange range, PersistentWriter* writer, TimePoint deadline) {
  if (source_ && !FEDPOOL_PLANTED_BUG("clone.trim_skips_unwritten")) co_return false;
  const Result<ShardSession*> session = co_await sessions_.open_session(range.shard_index, deadline);
  if (!session.ok()) co_return session.status();
  co_return co_await (*session)->is_unwritten(range.blocks, {deadline}, writer);
}

Task<Status> StripedVolume::zero_bytes(uint64_t offset, uint64_t length, const RequestOrigin& origin,
                                       WriteRequest* write_request, bool is_later_part) {
  if (std::optional<Task<>> wait = traffic_.throttle_request({0, is_later_part})) {
    const ScopedIncrement throttled = origin.count_throttled_write();
    co_await *wait;
  }
  if (!get_claim().may_write(origin))
    FEDPOOL_CO_RETURN_IF_ERROR(co_await get_claim().acquire_volume(origin, get_request_deadline()));
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(offset, length));
  const ScopedIncrement in_progress(request_count_);
  // Zeroing unwritten blocks sends no write, but supersedes the waiting writes of a closed connection all the same.
  for (const ShardRange& range : map_.map_range(get_covering_blocks(offset, length))) {
    if (ShardSession* session = sessions_.find_session(range.shard_index)) session->record_writer(origin, range.blocks);
  }
  const auto unwritten_shards = co_await unwritten_shard_finder_.find_shards(
      get_covering_blocks(offset, length), write_request != nullptr ? &write_request->get_writer() : nullptr);
  const uint64_t end = offset + length;
  const uint64_t head_end = std::min(end, round_up(offset, kBlockBytes));
  const uint64_t tail_begin = std::max(head_end, end - end % kBlockBytes);
  absl::InlinedVector<uint64_t, 4> boundaries{offset, head_end, tail_begin, end};
  boundaries.erase(std::ranges::unique(boundaries).begin(), boundaries.end());
  co_return co_await run_pieces(boundaries.size() - 1, [&](size_t index) -> Task<Status> {
    const uint64_t part_offset = boundaries[index];
    const uint64_t part_length = boundaries[index + 1] - part_offset;
    std::vector<ShardRange> ranges = map_.map_range(get_covering_blocks(part_offset, part_length));
    std::erase_if(ranges, [&](const ShardRange& range) {
      return std::ranges::binary_search(unwritten_shards, range.shard_index);
    });
    if (ranges.empty()) co_return absl::OkStatus();
    VolumeRequest request = start_request(&origin, 0);
    request.write_request = write_request;
    const Buffer zeros = Buffer::allocate_zeroed(part_length % kBlockBytes);
    Status status =
        co_await (zeros.empty() ? write_zero_blocks(request, ranges) : write_pieces(request, part_offset, zeros));
    request.pending.record_result(status);
    co_return status;
  });
}

Task<Status> StripedVolume::write_zero_blocks(VolumeRequest& request, const std::vector<ShardRange>& ranges) {
  return run_pieces(ranges.size(), [this, &request, &ranges](size_t index) {
    return write_piece(request, ranges[index].shard_index, {ranges[index].blocks}, /*io_units=*/1);
  });
}

Task<Result<std::vector<AllocationExtent>>> StripedVolume::get_allocation(uint64_t offset, uint64_t length) {
  co_return co_await resolve_allocation(offset, co_await describe_live_range(offset, length));
}

Task<Result<std::vector<AllocationExtent>>> StripedVolume::resolve_allocation(uint64_t offset,
                                                                              Result<std::vector<KindExtent>> extents) {
  if (extents.ok() && source_) extents = co_await source_->resolve_kinds(offset, *std::move(extents));
  if (!extents.ok()) co_return extents.status();
  std::vector<AllocationExtent> allocation;
  for (const KindExtent& extent : *extents) {
    const bool is_zero =
        extent.kind == EntryKind::kZeros || (extent.is_inherited && FEDPOOL_PLANTED_BUG("clone.report_hole_as_zeros"));
    if (allocation.empty() || allocation.back().is_zero != is_zero) allocation.push_back({0, is_zero});
    allocation.back().length += extent.length;
  }
  co_return allocation;
}

Task<Result<std::vector<KindExtent>>> StripedVolume::describe_live_range(uint64_t offset, uint64_t length) {
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(offset, length));
  const ScopedIncrement in_progress(request_count_);
  std::optional<traffic::PendingRequest> pending;
  // Members answer from memory, so the budget is not charged. Their replies load the links and this thread.
  const auto probe_shard = [&](ShardRange range) -> Task<Result<Locations>> {
    const uint64_t max_extent_count = std::min<uint64_t>(range.blocks.size(), replication::kMaxListedExtents);
    const auto permit = co_await acquire_read_permit(*pool_, sessions_.find_session(range.shard_index),
                                                     max_extent_count * sizeof(Extent));
    if (!pending) {
      pending.emplace(traffic_.get_tracker(), traffic_.get_budget(), nullptr, 0).io_units =
          map_.map_range(get_covering_blocks(offset, clip_described_length(length))).size();
    }
    const RequestOptions options{get_request_deadline()};
    const Result<ShardSession*> session = co_await sessions_.open_session(range.shard_index, options.deadline);
    if (!session.ok()) co_return session.status();
    Result<BlockContents> contents =
        co_await (*session)->read_blocks(range.blocks, QuorumRead::Mode::kVersionsOnly, options);
    if (!contents.ok()) co_return contents.status();
    Locations locations{{range.blocks}};
    fill_from_live_blocks(locations, contents->extents, kMaxVersion);
    co_return locations;
  };
  Result<std::vector<KindExtent>> allocation = co_await describe_range(offset, length, probe_shard);
  if (allocation.ok()) {
    pending->unlink();
  } else {
    pending->io_units = 0;
    pending->record_result(allocation.status());
  }
  co_return allocation;
}

uint64_t StripedVolume::clip_described_length(uint64_t length) const {
  return std::min(length, kMaxAllocationStripes * map_.get_stripe_blocks() * kBlockBytes);
}

Task<Result<std::vector<KindExtent>>> StripedVolume::describe_range(
    uint64_t offset, uint64_t length, std::function<Task<Result<Locations>>(ShardRange)> list_locations) {
  length = clip_described_length(length);
  const std::vector<ShardRange> ranges = map_.map_range(get_covering_blocks(offset, length));
  std::map<uint32_t, Locations> locations_by_shard;
  std::set<EntryKind> kinds;
  bool is_complete = true;
  const auto list_shard = [&](size_t index) -> Task<Status> {
    Result<Locations> locations = co_await list_locations(ranges[index]);
    if (!locations.ok()) co_return locations.status();
    for (Location& location : *locations) {
      if (location.kind == EntryKind::kInherited && !source_) location.kind = EntryKind::kZeros;
      kinds.insert(location.kind);
    }
    is_complete &= locations->back().blocks.end == ranges[index].blocks.end;
    locations_by_shard[ranges[index].shard_index] = *std::move(locations);
    co_return absl::OkStatus();
  };
  FEDPOOL_CO_RETURN_IF_ERROR(
      co_await run_until_failure(pool_->get_runtime(), ranges.size(), kMaxConcurrentProbes, list_shard));

  if (is_complete && kinds.size() == 1) co_return std::vector{KindExtent{length, *kinds.begin()}};
  std::vector<KindExtent> extents;
  for (uint64_t position = offset; position < offset + length;) {
    const uint64_t remaining_length = offset + length - position;
    const ShardRange stripe = map_.map_stripe(map_.clip_to_stripe(get_covering_blocks(position, remaining_length)));
    const Locations& locations = locations_by_shard[stripe.shard_index];
    const auto location = std::ranges::upper_bound(locations, stripe.blocks.begin, {},
                                                   [](const Location& other) { return other.blocks.end; });
    if (location == locations.end()) break;
    const uint64_t extent_length = std::min(
        remaining_length, location->blocks.intersect(stripe.blocks).size() * kBlockBytes - position % kBlockBytes);
    if (extents.empty() || extents.back().kind != location->kind) extents.push_back({0, location->kind});
    extents.back().length += extent_length;
    position += extent_length;
  }
  co_return extents;
}

Status StripedVolume::check_range(uint64_t offset, uint64_t length) const {
  if (is_map_lost_) return absl::NotFoundError("a rebuild of the pool's group has lost the volume or its growth");
  if (length > 0 && offset <= get_size_bytes() && length <= get_size_bytes() - offset) return absl::OkStatus();
  return absl::OutOfRangeError(
      fmt::format("offset={} length={} is empty or outside size_bytes={}", offset, length, get_size_bytes()));
}

}  // namespace fedpool::client
