#pragma once

#include <functional>
#include <memory>
#include <set>
#include <span>

#include "base/task_scope.h"
#include "market/ledger.h"
#include "pool/agent/layout_store.h"
#include "pool/agent/report_delta.h"
#include "pool/agent/staged_catalog.h"
#include "pool/server_context.h"
#include "replication/replica_host.h"
#include "runtime/mutex.h"

namespace fedpool::pool {

// What the memberships of one server share.
struct AgentContext {
  const ServerContext& server;
  market::Ledger& ledger;
  replication::ReplicaHost& replica_host;
  const shaper::Shaper& shaper;
  LayoutStore& layout_store;
  // Runs when this server learns that a replica was moved off it in its absence.
  std::function<void()> handle_abandonment;
  uint64_t report_sequence = 0;
  std::optional<TimePoint> directory_call_time;
  bool lacks_granted_space = false;
  bool is_stopping = false;
  Condition catalog_changed{server.runtime};

  // Returns a report without grants.
  // See proto::Bid.standby_bytes.
  [[nodiscard]] uint64_t get_borrowed_bytes() const;
  proto::MemberReport make_empty_report();
  // Limits the rate of the whole fleet, because in an overload every member fails to report at once.
  bool try_acquire_directory_call();
};

// One server's membership in one pool. Reports to the manager after each change and periodically, and releases the
// grants that the manager disowns or whose pool the directory lists as deleted. A timeout never releases a grant.
class PoolMember {
 public:
  PoolMember(AgentContext& context, PoolId pool_id);

  // Also call it after a resize. Reserves the metadata space that the ledger has admitted.
  void add_grant(const proto::Grant& grant);
  // Forgets the grants that the ledger has released. Returns whether any remains.
  bool prune_grants();

  // Returns false if it refuses update.catalog_page.
  bool apply_update(proto::UpdateMemberRequest update);
  // Lets the members resume without a manager. A gateway delivers a config only if it cannot do without the member.
  void apply_stored_configs();
  // Starts to ask the members of `config` for a newer catalog, so that a write needs no manager.
  void fetch_catalog(const proto::ShardConfig& config);
  [[nodiscard]] uint64_t get_catalog_revision() const { return catalog_revision_; }
  // Returns 0 if the catalog lacks the volume.
  [[nodiscard]] replication::VolumeAddresses get_addresses(VolumeId volume_id, uint32_t shard_index) const;
  // May omit the grants that are unchanged since the report `base_sequence`.
  [[nodiscard]] proto::MemberReport make_report(uint64_t base_sequence = 0);
  void schedule_report();
  // Sends a report if the byte counts of the replicas differ from those in the last one. It does not search for the
  // manager, because the successor of a failed one fetches the reports.
  void report_usage_change();
  // Sends one report to the voters that the directory names.
  void start_directory_report() {
    directory_report_.spawn([this]() -> Task<> { (co_await report_through_directory()).IgnoreError(); });
  }
  [[nodiscard]] bool is_reporting_through_directory() const { return !directory_report_.is_empty(); }
  // Whether the manager has answered a report with is_stopping.
  [[nodiscard]] bool has_announced_stop() const { return has_announced_stop_; }
  // Whether the manager has disowned every grant in its answer to the last report.
  [[nodiscard]] bool is_disowned() const { return is_disowned_; }
  // Sends `request` once, if the manager is known, and ignores the outcome.
  template <typename Request>
  void notify_manager(Request request) {
    if (manager_address_.empty()) return;
    request.set_pool_id(to_number(pool_id_));
    tasks_.spawn([this, request = std::move(request)]() -> Task<> {
      (co_await context_.server.endpoint.call(manager_address_, request)).IgnoreError();
    });
  }

  // See proto::UpdateMemberRequest.
  [[nodiscard]] const proto::Resources& get_provisional() const { return provisional_; }
  [[nodiscard]] const std::string& get_pool_name() const { return pool_name_; }
  [[nodiscard]] bool is_salvage_grant(GrantId grant_id) const { return salvage_grant_ids_.contains(grant_id); }
  [[nodiscard]] proto::DrainingPool get_drain_status() const;

 private:
  struct Transfer {
    uint64_t transfer_id = 0;
    uint32_t page_count = 0;
    StagedCatalog catalog;
  };

  bool stage_catalog_page(proto::UpdateMemberRequest& update);
  void replace_index(VolumeIndex index, const proto::PoolLayout& header);
  // Also stores them. See LayoutStore::save_catalog_changes().
  void apply_catalog_changes(proto::PoolLayout changes, std::span<const uint32_t> deleted_ids);
  void apply_catalog_header(const proto::PoolLayout& catalog);
  void reserve_seals(const proto::Grant& grant) const;
  void record_rebuild(uint64_t term);
  void adopt_catalog(StagedCatalog catalog);
  Task<> fetch_catalog_from(proto::ServerRef server);
  [[nodiscard]] uint64_t sum_byte_counts() const;
  Task<> run_reports();
  // A failure clears manager_address_, except for a timeout with `may_be_late`.
  Task<Status> send_report(std::vector<Address> addresses, bool may_be_late = false);
  Task<Status> report_through_directory();
  Task<Status> release_grants(proto::ReleaseRequest request);

  AgentContext& context_;
  PoolId pool_id_;
  std::set<GrantId> grant_ids_;
  std::set<GrantId> salvage_grant_ids_;  // See proto::UpdateMemberRequest.
  ReportDelta report_delta_;
  uint64_t reported_byte_sum_ = 0;
  std::string pool_name_;
  uint64_t catalog_revision_ = 0;
  VolumeIndex index_;
  // A deleted volume stays deleted here, whatever a later catalog says.
  std::shared_ptr<replication::VolumeSet> volumes_ = index_.volumes;
  std::optional<Transfer> transfer_;  // From the manager.
  Address manager_address_;           // Empty if unknown.
  std::string blocked_reason_;
  proto::Resources provisional_;
  bool is_report_due_ = false;
  bool is_applying_update_ = false;
  bool has_announced_stop_ = false;
  bool is_disowned_ = false;
  uint64_t stamped_term_ = 0;
  Condition report_scheduled_;
  Mutex catalog_fetch_mutex_{context_.server.runtime};  // One peer at a time supplies the pages after the first.
  TaskScope catalog_calls_;
  TaskScope directory_report_;
  TaskScope tasks_;
};

}  // namespace fedpool::pool
