#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/task_scope.h"
#include "pool/manager/catalog_transfer.h"
#include "pool/manager/manager_context.h"
#include "pool/reconciler/reconciler.h"

namespace fedpool::pool {

// A manager's calls to one server: delivers committed changes, runs ledger steps, and maintains the server's entry of
// Observations::members for as long as it exists. One call is in progress at a time.
class MemberSession {
 public:
  MemberSession(ManagerContext& context, const proto::ServerRef& server);
  ~MemberSession();

  [[nodiscard]] const MemberView& get_view() const { return view_; }
  // Delivers whatever has changed in the state or the roster.
  void notify_change() { has_work_.notify_all(); }
  void request_report();
  void set_blocked_reason(std::string reason);
  void set_provisional(const proto::Resources& provisional);
  // The steps must follow from the present state, and the member must not be busy. They wait for start_ledger_steps().
  void queue_ledger_steps(LedgerSteps steps);
  void discard_queued_steps() { queued_steps_.reset(); }
  void start_ledger_steps();
  // Makes the reconciler visit the shard once the member is no longer busy.
  void notify_when_idle(uint32_t shard_index) { waiting_shards_.insert(shard_index); }
  // Forgets the rejections of grants that have no record any more.
  void prune_rejections();
  // Ignores a report that is outdated, or from another incarnation than the monitored one.
  void apply_report(const proto::MemberReport& report);

 private:
  // What the monitored incarnation has received and reported.
  struct Delivery {
    uint64_t report_sequence = 0;
    uint64_t reported_catalog_revision = 0;
    uint64_t config_revision = 0;
    // Active grants that are awarded again. The member ignores their configs until it holds them.
    std::set<GrantId> missing_grant_ids;
    uint64_t reported_roster_digest = 0;
    // The last roster sent, and the stored members that it was for.
    uint64_t roster_version = 0;
    uint64_t roster_base_digest = 0;
    std::optional<CatalogTransfer> transfer;
  };

  [[nodiscard]] const ShardIndex::ServerShards& get_shards() const;
  void apply_grant_reports(const proto::MemberReport& report);
  // Delivers any change of UpdateMemberRequest.salvage_grant_ids.
  void update_salvage_grants();
  void set_busy(bool is_busy);
  void handle_peer_change();
  void reset_standby_auctions();
  void count_outage(Duration silence);
  Task<> run_calls();
  [[nodiscard]] proto::UpdateMemberRequest make_update(Delivery& delivery) const;
  void add_configs(proto::UpdateMemberRequest& request, Delivery& delivery) const;
  void add_catalog(proto::UpdateMemberRequest& request, Delivery& delivery) const;
  void add_roster(proto::UpdateMemberRequest& request, Delivery& delivery) const;
  Task<bool> send_update(const proto::UpdateMemberRequest& request, Delivery delivery);
  Task<bool> run_ledger_steps(LedgerSteps steps);
  Task<bool> award_grants(market::Purpose purpose, const std::vector<proto::Grant>& grants);
  [[nodiscard]] std::vector<market::Assignment> make_assignments(const std::vector<proto::Grant>& grants) const;

  ManagerContext& context_;
  MemberView& view_;
  std::unique_ptr<health::PeerWatch> watch_;
  Delivery delivery_;
  bool is_report_due_ = true;
  bool is_abandoned_ = false;
  std::string blocked_reason_;
  std::vector<uint64_t> salvage_grant_ids_;
  proto::Resources provisional_;
  std::optional<LedgerSteps> queued_steps_;
  std::optional<LedgerSteps> ledger_steps_;
  ShardSet waiting_shards_;
  proto::ManagerStamp ledger_stamp_;
  Condition has_work_;
  TaskScope calls_;
};

}  // namespace fedpool::pool
