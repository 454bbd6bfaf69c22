#pragma once

#include <functional>
#include <memory>

#include "consensus/group.h"
#include "pool/manager/manager.h"

namespace fedpool::pool {

// One server's replica of a pool's group. Runs the pool's manager while it leads.
class PoolVoter final : public consensus::StateMachine {
 public:
  using Index = std::map<PoolId, PoolVoter*>;

  // The voter is listed in `index` until it is destroyed.
  PoolVoter(const ServerContext& server, consensus::Group& group, Index& index);
  ~PoolVoter() override;

  Result<std::string> apply_command(std::string_view command) override;
  [[nodiscard]] std::string save_snapshot() const override { return state_.get_snapshot().SerializeAsString(); }
  [[nodiscard]] std::string save_minimal_snapshot() const override;
  void restore_snapshot(std::string_view snapshot) override;
  void start_leading(uint64_t term) override;
  void stop_leading() override { manager_.reset(); }
  void handle_voter_change() override;
  void handle_quorum_return(const proto::ServerRef& leader) override;
  Task<std::vector<proto::ServerRef>> find_published_voters() override;

  [[nodiscard]] const consensus::Group& get_group() const { return group_; }
  [[nodiscard]] const ReplicatedState& get_state() const { return state_; }
  // nullptr unless this server leads.
  [[nodiscard]] Manager* get_manager() const { return manager_.get(); }
  // Returns the manager that this voter follows, if that answers its heartbeats.
  [[nodiscard]] std::optional<proto::ServerRef> find_responsive_manager() const;
  [[nodiscard]] proto::PoolLayout make_layout(const proto::LayoutSelection& selection = get_full_selection()) const;
  // The state of a rebuilt group may lack commits, and end with a command that the lost majority had discarded.
  [[nodiscard]] bool needs_recovery() const {
    return state_.get_header().rebuild_count() != group_.get_rebuild_count();
  }
  // See ShardScan::add_shards.
  bool advance_scan(ShardScan& scan, size_t max_count) const;
  // Completes `scan`. The result lacks what a VolumeScan adds.
  [[nodiscard]] proto::PoolStatus make_shard_status(ShardScan scan) const;
  // Returns the whole status in one step, which grows with the pool.
  [[nodiscard]] proto::PoolStatus make_status() const;

 private:
  [[nodiscard]] proto::PoolSnapshot parse_snapshot(std::string_view snapshot) const;
  Task<Result<proto::PoolRef>> find_directory_entry();
  Task<> check_leaderless_group();
  void discard_if_orphaned(const Status& lookup_status);

  const ServerContext& server_;
  consensus::Group& group_;
  Index& index_;
  PoolId pool_id_;
  ReplicatedState state_;
  std::unique_ptr<Manager> manager_;
  TaskScope tasks_;
};

}  // namespace fedpool::pool
