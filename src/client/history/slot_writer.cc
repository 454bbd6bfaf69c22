#include "client/history/slot_writer.h"

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"
#include "client/history/history_write.h"
#include "client/history/salvage_read.h"
#include "replication/shaped_store.h"
#include "runtime/parallel.h"

namespace fedpool::client {
namespace {

constexpr size_t kMaxConcurrentRuns = 16;
constexpr Duration kSourceRetryDelay = 500ms;
constexpr Duration kQuorumPollInterval = 50ms;

}  // namespace

SlotWriter::SlotWriter(Ownership& ownership, SettledReader read_settled, std::function<bool()> is_urgent)
    : ownership_(ownership),
      is_urgent_(std::move(is_urgent)),
      read_blocks_([this, read_settled = std::move(read_settled)](
                       BlockRange blocks, QuorumRead::Mode mode, Version first_skipped) -> Task<Result<BlockContents>> {
        const RequestOptions options{.deadline = ownership_.get_runtime().get_time() + kProgressTimeout,
                                     .first_skipped = first_skipped};
        co_return co_await read_settled(ownership_, blocks, mode, options);
      }) {}

Task<Result<Locations>> SlotWriter::list_entries(BlockRange blocks, uint64_t offset, QuorumRead::Mode mode) {
  const Result<BlockContents> contents =
      co_await read_blocks_({blocks.begin + offset, blocks.end + offset}, mode, kMaxVersion);
  if (!contents.ok()) co_return contents.status();
  Locations entries{{blocks}};
  fill_from_slot(entries, contents->extents, offset);
  co_return entries;
}

// A write that cannot commit would end the epoch, and each settlement takes undo space.
Task<Status> SlotWriter::wait_for_write_quorum() {
  Ownership::Wakeup wakeup(ownership_);
  while (!ownership_.has_ended() && !ownership_.get_route().is_write_quorum_reachable()) {
    ownership_.get_state().locator.handle_stalled_write();
    co_await wakeup.wait_for(kQuorumPollInterval);
  }
  co_return ownership_.has_ended() ? make_epoch_ended_error() : absl::OkStatus();
}

Task<Status> SlotWriter::write_blocks(BlockRange addresses, EntryKind kind, Buffer data) {
  FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_write_quorum());
  if (kind == EntryKind::kUnreadable) {
    FEDPOOL_COVER("snapshot.unreadable_entry");
    log_warning("a snapshot of volume_id={} has lost block_count={} at address={} of shard {}",
                to_number(ownership_.get_state().volume_id), addresses.size(), addresses.begin,
                ownership_.get_route().get_config().shard_index());
  }
  if (kind == EntryKind::kZeros && FEDPOOL_PLANTED_BUG("snapshot.preserve_zeros_as_hole")) kind = EntryKind::kHole;
  HistoryWrite write(ownership_, addresses, kind);
  if (data.empty() && co_await write.send_reference({}, is_urgent())) co_return absl::OkStatus();
  co_return co_await write.send_data(std::move(data));
}

Task<Status> SlotWriter::copy_locations(const Locations& sources, Target target) {
  const std::vector<std::span<const Location>> runs = divide_into_runs(sources);
  co_return co_await run_until_failure(ownership_.get_runtime(), runs.size(), kMaxConcurrentRuns, [&](size_t index) {
    const Location run = join_run(runs[index]);
    if (run.kind == EntryKind::kData) return link_run(runs[index], target);
    return write_blocks({run.blocks.begin + target.offset, run.blocks.end + target.offset}, run.kind);
  });
}

Task<Result<uint64_t>> SlotWriter::clear_prefix(BlockRange addresses) {
  if (FEDPOOL_PLANTED_BUG("snapshot.reuse_uncleared_slot")) co_return addresses.end;
  Result<BlockContents> contents = co_await read_blocks_(addresses, QuorumRead::Mode::kAnyVersions, kMaxVersion);
  if (!contents.ok()) co_return contents.status();
  const uint64_t end = contents->get_blocks().end;
  ExtentList& extents = contents->extents;
  extents.erase(std::ranges::remove(extents, Version{}, &Extent::version).begin(), extents.end());
  // The write spans only the stored extents. It also joins earlier holes, each of which takes an index row.
  if (extents.size() > 1 || (extents.size() == 1 && !is_settled_hole(extents.front()))) {
    FEDPOOL_CO_RETURN_IF_ERROR(
        co_await write_blocks({extents.front().blocks.begin, extents.back().blocks.end}, EntryKind::kHole));
  }
  co_return end;
}

bool SlotWriter::is_settled_hole(const Extent& extent) const {
  return replication::get_entry_kind(extent) == EntryKind::kHole &&
         !ownership_.get_state().commit_state.find_unreadable_blocks(extent);
}

Task<Status> SlotWriter::rewrite_blocks(BlockRange addresses) {
  while (!addresses.empty()) {
    // Every write of the history may take effect, so a link also decides a version that was deferred for lack of space.
    const Result<Locations> entries = co_await list_entries(addresses, 0, QuorumRead::Mode::kAnyVersions);
    if (!entries.ok()) co_return entries.status();
    FEDPOOL_CO_RETURN_IF_ERROR(co_await copy_locations(*entries, {}));
    addresses.begin = entries->back().blocks.end;
  }
  co_return absl::OkStatus();
}

Task<Status> SlotWriter::link_run(std::span<const Location> run, Target target) {
  const Location whole = join_run(run);
  ExtentList sources;
  for (const Location& source : run) sources.push_back({source.get_addresses(), source.version});
  FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_write_quorum());
  // A standby needs the data. If that cannot be read yet, an uncommitted link would delay each settlement.
  Result<BlockContents> contents;
  const ShardRoute& route = ownership_.get_route();
  if (target.offset != 0 && (route.find_unresponsive(kStallTime) & route.get_replicas()).any()) {
    contents = co_await read_source(whole.get_addresses(), target.cut);
    if (!contents.ok()) co_return co_await copy_data(run, whole, target.cut, target);
  }
  HistoryWrite write(ownership_, {whole.blocks.begin + target.offset, whole.blocks.end + target.offset},
                     EntryKind::kData);
  if (co_await write.send_reference(sources, is_urgent())) co_return absl::OkStatus();
  FEDPOOL_COVER("snapshot.link_needs_data");
  // A link may replace its own sources.
  const Version first_skipped = std::min(target.cut, write.get_version());
  if (!contents.ok()) contents = co_await read_source(whole.get_addresses(), first_skipped);
  if (contents.ok() && has_versions(contents->extents, run))
    co_return co_await write.send_data(std::move(contents->data));
  // The version of the link must never have other contents, so later ones replace it.
  FEDPOOL_CO_RETURN_IF_ERROR(co_await copy_data(run, whole, first_skipped, target));
  write.commit_as_overwritten();
  co_return absl::OkStatus();
}

// Giving up would end the epoch, and with it the reads of the tenant.
Task<Result<BlockContents>> SlotWriter::read_source(BlockRange addresses, Version first_skipped) {
  for (Ownership::Wakeup wakeup(ownership_); !ownership_.has_ended(); co_await wakeup.wait_for(kSourceRetryDelay)) {
    Result<BlockContents> contents = co_await read_blocks_(addresses, QuorumRead::Mode::kData, first_skipped);
    if (absl::IsDataLoss(contents.status()) && !awaits_sources_) co_return contents;
    if (absl::IsDataLoss(contents.status()) && has_absent_member()) continue;
    if (absl::IsDataLoss(contents.status()) && addresses.size() == 1) {
      const Result<BlockContents> corrupt =
          co_await read_blocks_(addresses, QuorumRead::Mode::kAnyVersions, first_skipped);
      if (!corrupt.ok()) continue;
      contents = co_await read_from_salvage_sources(ownership_, {corrupt->extents.front().version, addresses});
    }
    if (!absl::IsUnavailable(contents.status())) co_return contents;
  }
  co_return make_epoch_ended_error();
}

bool SlotWriter::has_absent_member() const {
  const ShardRoute& route = ownership_.get_route();
  return (route.find_unresponsive(kStallTime) & ~route.select_by_disk_state(proto::ShardMember::REMOVED)).any();
}

Task<Status> SlotWriter::copy_data(std::span<const Location> run, Location source, Version first_skipped,
                                   Target target) {
  FEDPOOL_COVER("snapshot.data_copied");
  const Result<BlockContents> contents = co_await read_source(source.get_addresses(), first_skipped);
  if (contents.ok()) co_return co_await write_contents(*contents, source.offset, target);
  if (!absl::IsDataLoss(contents.status())) co_return contents.status();
  const auto [begin, end] = source.blocks;
  if (source.blocks.size() == 1) {
    source.version = std::ranges::find_if(run, [&](const Location& part) { return part.blocks.end > begin; })->version;
    co_return co_await link_corrupt_block(source, target);
  }
  for (const BlockRange half : {BlockRange{begin, (begin + end) / 2}, {(begin + end) / 2, end}}) {
    source.blocks = half;
    FEDPOOL_CO_RETURN_IF_ERROR(co_await copy_data(run, source, first_skipped, target));
  }
  co_return absl::OkStatus();
}

Task<Status> SlotWriter::link_corrupt_block(Location source, Target target) {
  const BlockRange entry{source.blocks.begin + target.offset, source.blocks.end + target.offset};
  FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_write_quorum());
  HistoryWrite write(ownership_, entry, EntryKind::kData);
  const ExtentList sources{{source.get_addresses(), source.version}};
  if (co_await write.send_corrupt_reference(sources)) {
    FEDPOOL_COVER("snapshot.corrupt_block_linked");
    // The members then report the entry to the manager.
    (co_await read_blocks_(entry, QuorumRead::Mode::kData, kMaxVersion)).IgnoreError();
    co_return absl::OkStatus();
  }
  // The next epoch tries again. A member that is only late may have the source.
  if (awaits_sources_ && has_absent_member())
    co_return absl::UnavailableError("a member has not linked a corrupt block");
  FEDPOOL_CO_RETURN_IF_ERROR(co_await write_blocks(entry, EntryKind::kUnreadable));
  write.commit_as_overwritten();
  co_return absl::OkStatus();
}

Task<Status> SlotWriter::write_contents(const BlockContents& contents, uint64_t source_offset, Target target) {
  const BlockRange addresses = contents.get_blocks();
  Locations sources{{{addresses.begin - source_offset, addresses.end - source_offset}}};
  if (target.cut == kMaxVersion) {
    fill_from_slot(sources, contents.extents, source_offset);
  } else {
    fill_from_live_blocks(sources, contents.extents, target.cut);
    if (!find_hole_span(sources).empty()) co_return absl::UnavailableError("a retained version was released");
  }
  for (const std::span<const Location> locations : divide_into_runs(sources)) {
    const Location run = join_run(locations);
    FEDPOOL_CO_RETURN_IF_ERROR(co_await write_blocks(
        {run.blocks.begin + target.offset, run.blocks.end + target.offset}, run.kind,
        run.kind == EntryKind::kData ? replication::slice_blocks(contents.data, addresses.begin, run.get_addresses())
                                     : Buffer()));
  }
  co_return absl::OkStatus();
}

}  // namespace fedpool::client
