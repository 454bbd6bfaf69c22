#include "client/snapshot/snapshot_reader.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/test_hooks.h"
#include "client/snapshot/unowned_read.h"
#include "replication/shaped_store.h"
#include "replication/wire.h"
#include "runtime/parallel.h"

namespace fedpool::client {
namespace {

using Mode = QuorumRead::Mode;
using replication::kControlBlock;

constexpr Duration kAgreementTimeout = 1s;
constexpr Duration kMinRetryDelay = 100us;
constexpr Duration kMaxRetryDelay = 100ms;
constexpr size_t kMaxConcurrentRuns = 16;
// A probe that fills a LocationCache covers aligned ranges of this length.
constexpr uint64_t kCachedProbeBlocks = 256;
static_assert(store::kMaxTransferBlocks + kCachedProbeBlocks <= replication::kMaxListedExtents);

Status make_disagreement_error() { return absl::UnavailableError("the members do not agree on a block of a snapshot"); }

Status check_agreement(const Locations& locations) {
  return std::ranges::count(locations, kMaxVersion, &Location::version) == 0 ? Status() : make_disagreement_error();
}

bool is_same_location(const Location& first, const Location& second) {
  return std::tie(first.blocks, first.kind, first.offset, first.version) ==
         std::tie(second.blocks, second.kind, second.offset, second.version);
}

}  // namespace

SnapshotReader::SnapshotReader(ShardSession& session, KnownControlPtr& cache, uint64_t snapshot_id,
                               const RequestOptions& request)
    : session_(session),
      cache_(cache),
      snapshot_id_(snapshot_id),
      deadline_(request.deadline),
      read_blocks_([this, is_above_budget = request.is_above_budget, is_above_rate = request.is_above_rate](
                       BlockRange blocks, Mode mode, Version first_skipped) {
        const RequestOptions options{.deadline = deadline_,
                                     .is_above_budget = is_above_budget,
                                     .is_above_rate = is_above_rate,
                                     .first_skipped = first_skipped,
                                     .rollback_id = RequestOptions::kAnyRollback};
        return is_owner_ ? session_.read_blocks(blocks, mode, options)
                         : read_unowned(session_.get_locator(), session_.get_volume_id(), blocks, mode, options);
      }) {}

Task<Result<StoredBlocks>> SnapshotReader::read_blocks(BlockRange blocks, LocationCache* locations) {
  locations_ = locations;
  return run_attempts<StoredBlocks>(snapshot_id_, [this, blocks] { return try_read_blocks(blocks); });
}

Task<Result<Locations>> SnapshotReader::locate_blocks(BlockRange blocks) {
  return run_attempts<Locations>(snapshot_id_, [this, blocks] { return try_locate_blocks(blocks); });
}

Task<Result<Locations>> SnapshotReader::list_changes(uint64_t base_snapshot_id, BlockRange blocks) {
  return run_attempts<Locations>(base_snapshot_id, [=, this] { return try_list_changes(base_snapshot_id, blocks); });
}

template <typename Value>
Task<Result<Value>> SnapshotReader::run_attempts(uint64_t oldest_snapshot_id,
                                                 std::function<Task<Result<Value>>()> attempt) {
  TimePoint takeover_time = runtime_.get_time() + kAgreementTimeout;
  for (int failure_count = 0;; ++failure_count) {
    Result<Value> result = co_await attempt();
    // The control block shows the expiry only after a cleanup, and an unchanged block is read without it.
    if (const proto::ShardConfig& config = session_.get_locator().get_route()->get_config();
        oldest_snapshot_id <= config.loss_revision()) {
      co_return absl::NotFoundError(
          fmt::format("a recovery of shard {} has expired snapshot_id={}", config.shard_index(), oldest_snapshot_id));
    }
    if (!absl::IsUnavailable(result.status()) && !absl::IsAborted(result.status())) co_return result;
    const TimePoint now = runtime_.get_time();
    if (now >= deadline_) co_return absl::DeadlineExceededError(result.status().message());
    if (absl::IsAborted(result.status())) {
      takeover_time = now + kAgreementTimeout;
    } else if (!is_owner_ && (now >= takeover_time || session_.has_open_epoch())) {
      FEDPOOL_COVER("snapshot.read_as_owner");
      is_owner_ = true;
      continue;
    }
    co_await sleep_for(
        runtime_, runtime_.get_random().add_jitter(compute_backoff(kMinRetryDelay, kMaxRetryDelay, failure_count)));
  }
}

Task<Result<Version>> SnapshotReader::probe_control() {
  const Result<BlockContents> contents = co_await read_blocks_(kControlBlock, Mode::kVersionsOnly, kMaxVersion);
  if (!contents.ok()) co_return contents.status();
  if (contents->extents.front().version == kMaxVersion) co_return make_disagreement_error();
  co_return contents->extents.front().version;
}

// A version above the probed one may be uncommitted. It is one step ahead, and each step is safe to act on early.
Task<Result<KnownControlPtr>> SnapshotReader::read_control() {
  const Result<Version> committed = co_await probe_control();
  if (!committed.ok()) co_return committed.status();
  const Result<BlockContents> contents = co_await read_blocks_(kControlBlock, Mode::kData, kMaxVersion);
  if (!contents.ok()) co_return contents.status();
  const Version version = replication::find_extent(contents->extents, kControlBlock.begin).version;
  if (version < *committed || version == kMaxVersion) co_return make_disagreement_error();
  Result<replication::ControlBlock> block = replication::ControlBlock();
  if (!contents->data.empty()) block = replication::ControlBlock::decode(contents->data);
  if (!block.ok()) co_return block.status();
  co_return cache_ = std::make_shared<KnownControl>(KnownControl{version, *std::move(block)});
}

Task<Status> SnapshotReader::load_control(uint64_t base_snapshot_id) {
  const auto has_cuts = [&] {
    return !list_cuts().empty() && control_->block.list_read_cuts(base_snapshot_id).size() >= list_cuts().size();
  };
  control_ = cache_;
  if (control_ && has_cuts()) co_return absl::OkStatus();
  const Result<KnownControlPtr> control = co_await read_control();
  if (!control.ok()) co_return control.status();
  control_ = *control;
  if (has_cuts()) co_return absl::OkStatus();
  co_return absl::NotFoundError(fmt::format("shard {} has no snapshot with snapshot_id={}",
                                            session_.get_locator().get_route()->get_config().shard_index(),
                                            list_cuts().empty() ? snapshot_id_ : base_snapshot_id));
}

// While the cuts stay the same, the block changes only for a merge, which moves each entry once, to an earlier slot. A
// search can miss an entry that moves meanwhile, but the next search then finds it.
Task<Result<Locations>> SnapshotReader::search_slots(std::function<Task<Result<Locations>>()> search) {
  const Result<Locations> locations = co_await search();
  if (!locations.ok() || FEDPOOL_PLANTED_BUG("snapshot.read_without_validation")) co_return locations;
  const Result<Version> version = co_await probe_control();
  if (!version.ok()) co_return version.status();
  if (*version == control_->version) co_return locations;
  FEDPOOL_COVER("snapshot.control_changed_during_read");
  const Result<Locations> repeated = co_await search();
  if (!repeated.ok()) co_return repeated;
  const Result<KnownControlPtr> control = co_await read_control();
  if (!control.ok()) co_return control.status();
  if (std::ranges::equal((*control)->block.get_cuts(), control_->block.get_cuts()) &&
      std::ranges::equal(*locations, *repeated, is_same_location))
    co_return locations;
  co_return absl::AbortedError("the snapshots of a shard keep changing");
}

Task<Result<Locations>> SnapshotReader::find_overwritten_blocks(Locations locations) {
  const Version cut = list_cuts().front().version;
  const uint64_t slot_blocks = control_->block.get_slot_blocks();
  FEDPOOL_CO_RETURN_IF_ERROR(co_await fill_from_slots(runtime_, read_blocks_, slot_blocks, list_cuts(), locations));
  const BlockRange holes = find_hole_span(locations);
  if (holes.empty()) co_return locations;
  FEDPOOL_COVER("snapshot.retained_version_read");
  const bool reads_live_block = FEDPOOL_PLANTED_BUG("snapshot.read_live_without_entry");
  const Result<BlockContents> retained =
      co_await read_blocks_(holes, Mode::kVersionsOnly, reads_live_block ? kMaxVersion : cut);
  if (!retained.ok()) co_return retained.status();
  // Those versions are valid only if the block has no entry afterwards.
  FEDPOOL_CO_RETURN_IF_ERROR(co_await fill_from_slots(runtime_, read_blocks_, slot_blocks, list_cuts(), locations));
  fill_from_live_blocks(locations, retained->extents, reads_live_block ? kMaxVersion : cut);
  co_return locations;
}

Task<Result<Locations>> SnapshotReader::try_locate_blocks(BlockRange blocks) {
  FEDPOOL_CO_RETURN_IF_ERROR(co_await load_control(snapshot_id_));
  const Version cut = list_cuts().front().version;
  const uint64_t slot_blocks = control_->block.get_slot_blocks();
  if (blocks.end > slot_blocks) co_return absl::DataLossError(fmt::format("block {} is in no slot", blocks.end - 1));
  // An owner would have to settle the further blocks.
  const bool fills_cache = locations_ != nullptr && !is_owner_;
  const BlockRange probed = fills_cache ? BlockRange{blocks.begin - blocks.begin % kCachedProbeBlocks,
                                                     std::min(round_up(blocks.end, kCachedProbeBlocks), slot_blocks)}
                                        : blocks;
  const Result<BlockContents> live = co_await read_blocks_(probed, Mode::kVersionsOnly, kMaxVersion);
  if (!live.ok()) co_return live.status();
  if (fills_cache) {
    Locations unchanged{{probed}};
    fill_from_live_blocks(unchanged, live->extents, cut);
    locations_->add_locations(shard_index_, unchanged);
  }
  Locations locations{{blocks}};
  fill_from_live_blocks(locations, live->extents, cut);
  if (find_hole_span(locations).empty()) co_return locations;

  Result<Locations> found = co_await search_slots([&] { return find_overwritten_blocks(locations); });
  if (!found.ok()) co_return found;
  locations = *std::move(found);
  FEDPOOL_CO_RETURN_IF_ERROR(check_agreement(locations));
  if (find_hole_span(locations).empty()) co_return locations;
  if (!is_owner_) co_return make_disagreement_error();
  co_return absl::DataLossError(fmt::format("block {} of snapshot_id={} was overwritten, and has no entry",
                                            find_hole_span(locations).begin, snapshot_id_));
}

Task<Result<StoredBlocks>> SnapshotReader::try_read_blocks(BlockRange blocks) {
  if (const auto cached = locations_ != nullptr ? locations_->find_locations(shard_index_, blocks) : std::nullopt) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await load_control(snapshot_id_));
    Result<StoredBlocks> stored = co_await fetch_blocks(blocks, *cached);
    if (stored.ok()) co_return stored;
    FEDPOOL_COVER("snapshot.cached_location_outdated");
    locations_->erase_blocks(shard_index_, blocks);
  }
  const Result<Locations> locations = co_await try_locate_blocks(blocks);
  if (!locations.ok()) co_return locations.status();
  if (locations_ != nullptr && !locations_->find_locations(shard_index_, blocks))
    locations_->add_locations(shard_index_, *locations);
  co_return co_await fetch_blocks(blocks, *locations);
}

Task<Result<StoredBlocks>> SnapshotReader::fetch_blocks(BlockRange blocks, const Locations& locations) {
  std::vector<std::span<const Location>> runs = divide_into_runs(locations);
  StoredBlocks stored{blocks};
  for (const Location& location : locations) {
    if (location.kind == EntryKind::kInherited) append_range(stored.inherited, location.blocks);
  }
  std::erase_if(runs, [](std::span<const Location> run) {
    return run.front().kind == EntryKind::kZeros || run.front().kind == EntryKind::kInherited;
  });
  if (runs.size() > 1 || (runs.size() == 1 && join_run(runs.front()).blocks != blocks)) {
    stored.data = Buffer::allocate_zeroed(blocks.size() * kBlockBytes);
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await run_until_failure(runtime_, runs.size(), kMaxConcurrentRuns, [&](size_t index) {
    return read_run(runs[index], blocks.begin, stored.data);
  }));
  co_return stored;
}

// An empty `output` is replaced. One address and version always have the same contents, so one member suffices.
Task<Status> SnapshotReader::read_run(std::span<const Location> run, uint64_t first_block, Buffer& output) {
  const Location whole = join_run(run);
  if (whole.kind != EntryKind::kData) {
    co_return absl::DataLossError(
        fmt::format("block {} of snapshot_id={} had no intact copy", whole.blocks.begin, snapshot_id_));
  }
  Result<BlockContents> contents = co_await read_blocks_(whole.get_addresses(), Mode::kData,
                                                         whole.offset == 0 ? list_cuts().front().version : kMaxVersion);
  if (!contents.ok()) co_return contents.status();
  if (!has_versions(contents->extents, run) && !FEDPOOL_PLANTED_BUG("snapshot.read_without_version_check")) {
    co_return make_disagreement_error();
  }
  if (output.empty()) {
    output = std::move(contents->data);
  } else {
    replication::copy_blocks(contents->data, output, whole.blocks.begin - first_block);
  }
  co_return absl::OkStatus();
}

// Every write below a cut has its entry before the cut is committed, so the earlier slots are complete.
Task<Result<Locations>> SnapshotReader::try_list_changes(uint64_t base_snapshot_id, BlockRange blocks) {
  FEDPOOL_CO_RETURN_IF_ERROR(co_await load_control(base_snapshot_id));
  const uint64_t slot_blocks = control_->block.get_slot_blocks();
  if (blocks.end > slot_blocks) co_return absl::DataLossError(fmt::format("block {} is in no slot", blocks.end - 1));
  std::span<const replication::Cut> cuts = control_->block.list_read_cuts(base_snapshot_id);
  cuts = cuts.first(cuts.size() - list_cuts().size());
  const Result<Locations> changes = co_await search_slots([&]() -> Task<Result<Locations>> {
    Locations entries{{blocks}};
    FEDPOOL_CO_RETURN_IF_ERROR(co_await fill_from_slots(runtime_, read_blocks_, slot_blocks, cuts, entries));
    co_return entries;
  });
  if (changes.ok()) FEDPOOL_CO_RETURN_IF_ERROR(check_agreement(*changes));
  co_return changes;
}

}  // namespace fedpool::client
