#include "pool/manager/shard_inspection.h"

#include <fmt/format.h>

#include "base/name_list.h"
#include "base/server_ref.h"
#include "base/test_hooks.h"
#include "pool/manager/corruption_status.h"
#include "pool/manager/layout_collection.h"
#include "pool/manager/pool_status.h"
#include "pool/manager/volume_scan.h"
#include "pool/reconciler/shard_availability.h"
#include "replication/member_identity.h"

namespace fedpool::pool {
namespace {

constexpr Duration kInspectionTimeout = 400ms;
constexpr size_t kMaxListedNameCount = 4;

struct Outage {
  size_t shard_count = 0;
  std::set<std::string> server_names;  // Of the members that do not serve.
  bool has_unconfirmed_member = false;
};

replication::MemberSet select_members_in_other_rack(const CollectedLayout& collected,
                                                    const proto::ShardConfig& config) {
  return replication::ShardQuorum(config).select_members([&](const proto::ShardMember& member) {
    const auto report = collected.reports.find(get_server_id(member.server()));
    return report != collected.reports.end() && report->second.server().rack() != member.server().rack();
  });
}

// Whether a gateway can read with the members that have resumed read-only.
bool has_read_only_quorum(const replication::ShardQuorum& quorum, const Observations& observations) {
  const replication::MemberSet read_only = quorum.select_members([&](const proto::ShardMember& member) {
    const proto::GrantReport* report = observations.find_report(member.server(), GrantId{member.grant_id()});
    return report != nullptr && report->read_only_number() == quorum.get_config().number();
  });
  const replication::MemberSet serving = observations.select_usable(quorum) & ~read_only;
  replication::Relocations relocations = quorum.get_relocations();
  replication::select_read_only_members(quorum, serving, read_only, relocations);
  if (relocations.read_only.none()) return false;
  return replication::ShardQuorum(quorum.get_config(), std::move(relocations))
      .is_read_quorum(serving | read_only, observations.select_current(quorum));
}

// Whether a confirmation lets the inactive `member` resume without a manager.
bool awaits_confirmation(const CollectedLayout& collected, const proto::ShardMember& member) {
  const auto report = collected.reports.find(get_server_id(member.server()));
  if (report == collected.reports.end()) return false;
  const proto::DiskEvidence& evidence = report->second.disk_evidence();
  return !evidence.is_confirmed() && !evidence.is_rolled_back() && !replication::is_suspended(member);
}

void add_outage(proto::PoolStatus& status, proto::PoolState state, const Outage& outage, std::string_view effect) {
  if (outage.shard_count == 0) return;
  const std::string cause = outage.server_names.empty()
                                ? "too few reachable replicas have caught up"
                                : "unreachable, or restarted and not yet readmitted: " +
                                      format_name_list(outage.server_names, kMaxListedNameCount);
  const std::string remedy =
      outage.has_unconfirmed_member ? fmt::format("; if this lasts, {}", kConfirmationRemedy) : "";
  add_reason(status, state,
             fmt::format("{} of {} shards {}; {}{}", outage.shard_count, status.shard_count(), effect, cause, remedy));
}

// `unlocated_shards` have no config in `collected`.
void add_outages(proto::PoolStatus& status, const CollectedLayout& collected,
                 const std::set<uint32_t>& unlocated_shards = {}) {
  Observations observations;
  Outage unreadable{unlocated_shards.size()};
  Outage unwritable;
  ShardSet unwritable_shards(unlocated_shards.begin(), unlocated_shards.end());
  for (const proto::ShardConfig& config : collected.layout.shards()) {
    const replication::ShardQuorum quorum(config, {.in_other_rack = select_members_in_other_rack(collected, config)});
    add_member_views(observations, quorum, collected.reports);
    const ShardAvailability availability = get_shard_availability(quorum, observations);
    if (availability == ShardAvailability::kWritable) continue;
    const bool is_readable = availability == ShardAvailability::kReadOnly || has_read_only_quorum(quorum, observations);
    Outage& outage = is_readable ? unwritable : unreadable;
    ++outage.shard_count;
    unwritable_shards.insert(config.shard_index());
    for (const size_t index : replication::MemberIndices(quorum.get_all() & ~observations.select_usable(quorum))) {
      outage.server_names.insert(quorum.get_members()[index]->server().name());
      outage.has_unconfirmed_member |= awaits_confirmation(collected, *quorum.get_members()[index]);
    }
  }
  add_outage(status, proto::POOL_STATE_UNAVAILABLE, unreadable, "have no read quorum");
  add_outage(status, proto::POOL_STATE_DEGRADED, unwritable, "serve reads but no writes");
  status.mutable_unwritable_shard_indices()->Assign(unwritable_shards.begin(), unwritable_shards.end());
  for (const std::string& text : {describe_hidden_blocks(collected.layout.volumes(), observations),
                                  describe_corrupt_blocks(collected.layout, observations)}) {
    if (!text.empty()) add_reason(status, proto::POOL_STATE_UNAVAILABLE, text);
  }
  status.set_unwritable_shard_count(unreadable.shard_count + unwritable.shard_count);
}

std::set<VolumeId> list_volumes_with_bad_blocks(const CollectedLayout& collected) {
  std::set<VolumeId> volume_ids;
  for (const auto& [server_id, report] : collected.reports) {
    for (const proto::GrantReport& grant : report.grants()) {
      volume_ids.insert(VolumeId{grant.hidden_range().volume_id()});
      for (const proto::CorruptRange& range : grant.corrupt_ranges()) volume_ids.insert(VolumeId{range.volume_id()});
    }
  }
  return volume_ids;
}

}  // namespace

void add_member_views(Observations& observations, const replication::ShardQuorum& quorum,
                      const std::map<ServerId, proto::MemberReport>& reports) {
  for (const proto::ShardMember* member : quorum.get_members()) {
    const auto [entry, is_new] = observations.members.try_emplace(get_server_id(member->server()));
    const auto report = reports.find(entry->first);
    if (report == reports.end()) continue;
    MemberView& view = entry->second;
    view.peer.incarnation = Incarnation{report->second.incarnation()};
    if (!is_new) continue;
    view.has_report = true;
    for (const proto::GrantReport& grant : report->second.grants())
      view.grants[GrantId{grant.grant().grant_id()}] = grant;
  }
  // Without a manager, a restarted member may resume under a config that names its earlier incarnation.
  for (const proto::ShardMember* member : quorum.get_members()) {
    MemberView& view = observations.members.at(get_server_id(member->server()));
    const auto report = view.grants.find(GrantId{member->grant_id()});
    if (report != view.grants.end() && report->second.config_number() > 0)
      view.peer.incarnation = Incarnation{member->incarnation()};
  }
}

Task<> inspect_shards(const ServerContext& server, proto::PoolLayout layout,
                      std::function<const proto::VolumeLayout*(VolumeId)> find_volume, proto::PoolStatus& status) {
  if (FEDPOOL_PLANTED_BUG("pool.status_skips_inspection")) co_return;
  CollectedLayout collected =
      co_await collect_layout_and_reports(server, std::move(layout), {}, kInspectionTimeout, /*omits_records=*/true);
  collected.layout.clear_volumes();
  for (const VolumeId volume_id : list_volumes_with_bad_blocks(collected)) {
    if (const proto::VolumeLayout* volume = find_volume(volume_id)) *collected.layout.add_volumes() = *volume;
  }
  add_outages(status, collected);
}

Task<Result<proto::PoolStatus>> inspect_shards_as_member(const ServerContext& server, proto::LayoutPart part) {
  part.mutable_catalog()->mutable_shards()->Swap(part.mutable_configs());
  CollectedLayout collected =
      co_await collect_layout_and_reports(server, part.catalog(), part.roster(), kInspectionTimeout);
  for (const proto::ShardConfig& config : collected.layout.shards())
    collected.unlocated_shards.erase(config.shard_index());
  proto::PoolStatus status;
  status.set_state(proto::POOL_STATE_DEGRADED);
  status.set_shard_count(collected.layout.shards_size() + collected.unlocated_shards.size());
  add_outages(status, collected, collected.unlocated_shards);
  BlockedVolumes blocked_volumes(status);
  for (const proto::VolumeLayout& volume : collected.layout.volumes()) blocked_volumes.add_volume(volume);
  blocked_volumes.add_warning(status);
  co_return status;
}

}  // namespace fedpool::pool
