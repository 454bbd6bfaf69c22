#pragma once

#include "base/task_scope.h"
#include "pool/manager/change_confirmation.h"
#include "pool/manager/manager_context.h"

namespace fedpool::pool {

// Drives a pool through its phases, and keeps its directory entry current. Each phase is committed, so a new manager
// resumes it:
//   CREATING  registers the name, and waits until the reconciler has placed every shard;
//   ACTIVE    serves tenants;
//   DELETING  frees the name once no majority of a shard has its grants, and ends the group.
// A creation that fails continues as a deletion.
class Lifecycle {
 public:
  explicit Lifecycle(ManagerContext& context) : context_(context) {}

  // Returns once the reconciler may run, and continues in the background.
  Task<> start_managing();

  // Returns once the pool is ACTIVE, or holds nothing.
  Task<Status> wait_for_creation(uint64_t request_id);
  // Returns once the name and the reachable grants are free. An unconfirmed deletion keeps the name, and continues.
  Task<Confirmation> delete_pool();
  // Fails with kFailedPrecondition while a deletion is unconfirmed.
  [[nodiscard]] Status check_deletion_progress() const;

  [[nodiscard]] proto::PoolRef make_pool_ref() const;
  void add_health(proto::PoolStatus& status) const;

 private:
  // A serialized PoolRef, and the version of the cluster record.
  using Registration = std::pair<std::string, uint64_t>;

  Task<bool> wait_for_replication();
  Task<> run_phases();
  Task<Status> wait_for_placement();
  Task<> finish_creation(Status outcome);
  Task<> commit_until_applied(PoolLog::CommandFactory make_command);
  Task<Status> register_pool(bool was_registered);
  Task<> commit_registered_position();
  Task<Status> claim_name();
  Task<Status> free_name();
  [[nodiscard]] Registration make_registration() const;
  Task<> maintain_registration();
  Task<> wait_for_deletion_confirmation();
  Task<> finish_deletion();
  Task<> distribute_tombstones(std::vector<Address> addresses);
  [[nodiscard]] bool is_in_phase(proto::PoolHeader::Phase phase) const { return context_.state.get_phase() == phase; }

  ManagerContext& context_;
  Status registration_status_;
  Registration registered_;
  proto::DirectoryPosition registered_position_;
  bool is_deleted_ = false;
  bool is_deletion_confirmed_ = false;
  bool is_confirmation_requested_ = false;   // A request waits for the next deletion_confirmation_.
  Confirmation deletion_confirmation_ = "";  // Of the latest attempt.
  rpc::RetryPolicy retry_ = context_.server.make_retry_policy(rpc::Priority::kBackground);
  TaskScope tasks_;
};

Status make_shortfall_error(const std::string& pool_name, const std::string& shortfall);

}  // namespace fedpool::pool
