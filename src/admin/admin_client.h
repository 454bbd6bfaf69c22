#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "admin/api_tokens.h"
#include "admin/caller_guard.h"
#include "admin/server_resolver.h"
#include "admin/slo_report.h"
#include "base/export_name.h"
#include "directory/cluster_init.h"
#include "directory/directory_client.h"
#include "encryption/destruction_proofs.h"
#include "encryption/key_audit.h"
#include "membership/fleet_client.h"
#include "pool/pool.pb.h"
#include "pool/recovery.pb.h"
#include "pool/state/labels.h"
#include "rpc/cluster_secret.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"

namespace fedpool::admin {

// A summary may lack the members, standbys, voters and volumes of the pool. A confirmed one asks for
// PoolStatus.is_confirmed, which costs a round of messages among the voters.
enum class PoolDetail { kFull, kSummary, kConfirmedSummary };

struct ClusterStatus {
  std::vector<proto::RackSummary> racks;
  std::vector<proto::PoolStatus> pools;
  // The directory does not answer, so `pools` may lack new pools and include deleted ones.
  bool is_pool_list_outdated = false;
};

struct VolumeInfo {
  std::string pool_name;
  std::string volume_name;
  uint64_t size_bytes = 0;
  std::string export_name;  // The form that is never reused. Empty if the source lacks the volume's identifier.
  uint64_t max_iops = 0;    // Both as in the VolumeLayout.
  uint64_t max_bandwidth = 0;
  pool::LabelList labels;
  std::optional<proto::ExclusiveState> exclusive;
  std::optional<proto::VolumeSource> source;
  std::optional<proto::VolumeRetention> retention;
  std::optional<proto::VolumeRollback> rollback;

  // By pool name and volume name.
  bool operator<(const VolumeInfo& other) const {
    return std::tie(pool_name, volume_name) < std::tie(other.pool_name, other.volume_name);
  }
};

// Takes a PoolLayout or a PoolStatus, and one of its volumes.
VolumeInfo make_volume_info(const auto& pool, const auto& volume) {
  const ExportName name{pool.name(), volume.name(),
                        make_unique_volume_id(PoolId{pool.pool_id()}, VolumeId{volume.volume_id()})};
  return {pool.name(),
          volume.name(),
          volume.size_bytes(),
          name.to_string(),
          volume.max_iops(),
          volume.max_bandwidth(),
          volume.labels(),
          volume.has_exclusive() ? std::optional(volume.exclusive()) : std::nullopt,
          volume.has_source() ? std::optional(volume.source()) : std::nullopt,
          volume.has_retention() ? std::optional(volume.retention()) : std::nullopt,
          volume.has_rollback() ? std::optional(volume.rollback()) : std::nullopt};
}

std::string format_rollback_state(const proto::VolumeRollback& rollback);

// See proto::RollBackVolumeRequest.
struct RollbackOptions {
  bool discards_newer = false;
  bool aborts = false;
  bool waits = true;  // Until the end, through any outage. Otherwise for some seconds after the start.
};

// Both require a clone. The name is POOL/VOLUME@NAME.
std::string format_source_name(const VolumeInfo& volume);
std::string format_source_state(const VolumeInfo& volume);

struct VolumeUsage {
  VolumeInfo volume;
  std::optional<uint64_t> used_bytes;          // Absent if a shard has no current replica that answers.
  std::optional<proto::VolumeUsage> requests;  // Absent while no manager answers.
};

struct VolumeDetails : VolumeUsage {
  size_t shard_count = 0;                                     // Over how many shards it is striped.
  std::optional<std::vector<proto::Attachment>> attachments;  // Absent while no manager knows them.
};

struct SnapshotInfo {
  ExportName name;  // With its ID.
  proto::VolumeSnapshot record;
};

struct VolumeListing {
  std::vector<VolumeInfo> volumes;
  Status status;  // An error if `volumes` omits an unreachable pool.
};

enum class CreateOutcome {
  kCreated,
  kAlreadyExists,  // With the same name and the same parameters.
  kWouldFit,       // A dry run found room.
};

struct PoolCreationOptions {
  bool is_dry_run = false;
  // Refuses a pool that takes the headroom for the loss of a rack. Concurrent creations do not see each other.
  bool requires_headroom = false;
  pool::LabelList labels;
};

struct PoolCreation {
  CreateOutcome outcome{};
  std::string warning;                       // Empty if there is none.
  std::optional<uint64_t> fitting_count;     // After a dry run, an estimate of how many such pools fit.
  uint64_t fitting_count_with_headroom = 0;  // How many of those leave the headroom for the loss of a rack.
};

struct TargetAssessment {
  proto::PoolTarget target;
  std::string warning;  // Empty if there is none.
};

// What a drain would move.
struct DrainAssessment {
  std::vector<std::string> server_names;
  std::set<std::string> pool_names;
  uint64_t grant_count = 0;
  uint64_t used_bytes = 0;
  std::vector<std::string> shortfalls;  // What the other servers lack for that, by the sums of their racks.
  std::string warning;                  // Empty if there is none.
};

struct GatewayInfo {
  std::string name;
  std::string host;
  uint64_t contact_age_ms = 0;
  uint64_t connection_count = 0;
  std::set<std::string> pool_names;  // Of its attached volumes.
};

struct GatewayCredential {
  std::string text;  // The contents of the gateway's secret file.
};

struct GatewayRevocation {
  size_t closed_link_count = 0;
  // These learn of the revocation by gossip once they are reachable.
  std::vector<std::string> silent_servers;
};

using DrainStatus = proto::GetDrainStatusRequest::Response;
// The fields to change; pool_id is ignored.
using TargetChange = proto::SetPoolTargetRequest;

inline constexpr uint32_t kDefaultCopies = 3;
inline constexpr uint32_t kDefaultWritePercent = 50;

// Returns the target with these fields, and with the defaults for absent copies and write_percent.
proto::PoolTarget make_target(const TargetChange& fields, bool is_encrypted = false);

Status validate_maintenance_duration(Duration duration);
// Fails with kFailedPrecondition unless `effects`, a result of AdminClient::check_maintenance(), is empty.
Status refuse_harmful_maintenance(const std::vector<std::string>& effects);

// Every administrative operation, for the command line, the HTTP API and the simulator. Calls may run concurrently;
// the client must outlive them. Each may be repeated after kUnavailable or kDeadlineExceeded. Lists are sorted by name.
// A `server_name` may also be a server's ID. `warning` is set if fewer racks than copies have stored a change.
class AdminClient {
 public:
  // `runtime` and `endpoint` must outlive the client. `join_addresses` may contain dead and silent addresses.
  AdminClient(Runtime& runtime, rpc::Endpoint& endpoint, const std::vector<Address>& join_addresses);

  // Returns a client for which no name refers to a pool other than `pool`: such lookups fail with kPermissionDenied.
  // It shares the caches of this client.
  [[nodiscard]] AdminClient make_pool_client(PoolScope pool) const;
  // Returns a client that calls `confirm_caller` after it has resolved the names of a change, and sends the change only
  // if that succeeds. It shares the caches of this client.
  [[nodiscard]] AdminClient make_request_client(std::function<Task<Status>()> confirm_caller) const;

  Task<Result<directory::InitResult>> initialize_cluster();
  // Returns the plan of `cluster recover`, for all pools if `pool_name` is empty. With `plan_id`, it executes that
  // plan. See admin/cluster_recovery.h.
  Task<Result<proto::RecoveryPlan>> recover_cluster(std::string pool_name = "",
                                                    std::optional<uint64_t> plan_id = std::nullopt);
  Task<Result<ClusterStatus>> get_cluster_status(PoolDetail detail = PoolDetail::kFull);
  // `listing` replaces list_registered_pools().
  Task<Result<ClusterStatus>> get_cluster_status(PoolDetail detail, Task<Result<std::vector<proto::PoolRef>>> listing);

  Task<Result<std::vector<proto::ServerRecord>>> list_servers(bool includes_replaced = false);
  Task<Result<std::vector<proto::ServerRecord>>> select_servers(ServerSelection selection);
  // Returns once the server has recorded the change.
  Task<Status> set_drain(std::string server_name, bool is_draining);
  Task<Result<DrainStatus>> get_drain_status(std::string server_name);
  // Skips the silent servers of a rack, and changes nothing if a name is not found. Returns the changed servers.
  Task<Result<std::vector<proto::ServerRef>>> set_drains(ServerSelection selection, bool is_draining);
  Task<Result<DrainStatus>> get_drain_status(proto::ServerRef server);
  // Fails as set_drains() would, and changes nothing.
  Task<Result<DrainAssessment>> assess_drain(ServerSelection selection);
  // Returns a line "POOL: EFFECT" for each pool that would lose reads or writes without these servers, or cannot tell.
  Task<Result<std::vector<std::string>>> check_maintenance(ServerSelection selection);
  // For `duration`, pools do not replace the replicas of these servers unless writes need that. 0 cancels it.
  // Unless `is_forced`, it withdraws a new window that a pool cannot afford together with a concurrent or recent one,
  // which check_maintenance() may have missed. A failed call restores the previous windows. The window of a call that
  // is cancelled before its admission expires within 30 s.
  Task<Status> set_maintenance(ServerSelection selection, Duration duration, bool is_forced = false);
  // Makes the pools replace the server at once, and changes no quorum. Refuses a server that is running and not
  // drained.
  Task<Status> remove_server(std::string server_name);
  // Removes no server if one of them is refused.
  Task<Status> remove_servers(std::vector<std::string> server_names);
  // Removes those of `servers` that do not answer, and to which neither the directory nor a pool refers. Returns them.
  // Fails with kUnavailable, and removes none, while a pool has no manager, is unavailable or may be unregistered.
  Task<Result<std::vector<proto::ServerRef>>> remove_unused_servers(std::vector<proto::ServerRef> servers);
  // As remove_servers(), for every identity of a group too. Returns one entry per name.
  Task<Result<std::vector<ServerRemoval>>> remove_selection(ServerSelection selection);
  // Asserts that the disks of these running servers were not restored from a copy. Confirms none if one is not found.
  // Otherwise it confirms all that it can, and fails if one refuses or does not answer.
  Task<Status> confirm_servers(std::vector<std::string> server_names);
  // As confirm_servers(), for every running server. Returns their count.
  Task<Result<size_t>> confirm_running_servers();

  // Returns once the grants are held. Holds nothing on failure: kResourceExhausted names the shortfall, and
  // kAlreadyExists means that the pool exists with another target.
  Task<Result<CreateOutcome>> create_pool(std::string pool_name, proto::PoolTarget target, bool is_dry_run = false,
                                          std::string* warning = nullptr);
  // Also keeps the IOPS for the loss of a rack. Concurrent requests do not see each other.
  Task<Result<PoolCreation>> create_and_assess_pool(std::string pool_name, proto::PoolTarget target,
                                                    PoolCreationOptions options);
  // Returns the new target once it is committed.
  Task<Result<proto::PoolTarget>> set_pool_target(std::string pool_name, TargetChange change,
                                                  std::string* warning = nullptr);
  // Like set_pool_target(), but fails with kResourceExhausted if the change takes the IOPS for the loss of a rack.
  Task<Result<proto::PoolTarget>> assess_and_set_pool_target(std::string pool_name, TargetChange change,
                                                             std::string* warning = nullptr);
  // Fails as that would, or with kResourceExhausted if the servers would not grant what the change adds. Changes
  // nothing.
  Task<Result<TargetAssessment>> assess_pool_target(std::string pool_name, TargetChange change);
  // Deletes the volumes too. Unless `is_forced`, fails with kFailedPrecondition while one is attached, as
  // delete_volume() does.
  Task<Status> delete_pool(std::string pool_name, bool is_forced = false, std::string* warning = nullptr);
  Task<Result<proto::PoolRef>> find_pool(std::string pool_name);
  // These two report the last known values of a pool whose manager is silent.
  Task<Result<proto::PoolStatus>> get_pool(std::string pool_name, bool has_volumes = true);
  Task<Result<std::vector<proto::PoolStatus>>> list_pools(PoolDetail detail = PoolDetail::kFull);
  // Asks only the directory.
  Task<Result<std::vector<proto::PoolRef>>> list_registered_pools() {
    return directory_.list_pools(/*accepts_partial_list=*/false, directory::kStatusSilenceTimeout);
  }
  // Oldest first.
  Task<Result<std::vector<proto::PoolEvent>>> list_pool_events(std::string pool_name);
  // Covers the last `duration`, and more if a recorded period spans its start.
  Task<Result<SloReport>> get_slo_report(std::string pool_name, Duration duration);

  // Sizes are rounded up to kBlockBytes. Fails with kAlreadyExists if the volume exists with another size, limit or
  // source. `source` is as in the CreateVolumeRequest.
  Task<Result<CreateOutcome>> create_volume(std::string pool_name, std::string volume_name, uint64_t size_bytes,
                                            std::string* warning = nullptr, proto::VolumeSettings settings = {},
                                            std::optional<proto::VolumeSource> source = std::nullopt);
  // As create_volume(), with the contents of `snapshot_name`, and by default its size. Returns the size.
  Task<Result<std::pair<CreateOutcome, uint64_t>>> clone_volume(ExportName snapshot_name, std::string pool_name,
                                                                std::string volume_name,
                                                                std::optional<uint64_t> size_bytes = std::nullopt,
                                                                std::string* warning = nullptr,
                                                                proto::VolumeSettings settings = {});
  // Starts to copy what a clone inherits. With `waits`, returns once that is complete, and outlasts any outage.
  // `volume_name` may end with "/ID".
  Task<Status> flatten_volume(std::string pool_name, std::string volume_name, bool waits = false,
                              std::string* warning = nullptr);
  // In the next seven methods, `volume_name` may end with "/ID", as an ExportName does.
  // See proto::ReleaseVolumeRequest.
  Task<Status> release_volume(std::string pool_name, std::string volume_name, std::string gateway_name,
                              bool is_cancelled = false, std::string* warning = nullptr);
  Task<Status> set_volume(std::string pool_name, std::string volume_name, proto::VolumeSettings settings,
                          std::string* warning = nullptr);
  Task<Status> resize_volume(std::string pool_name, std::string volume_name, uint64_t size_bytes,
                             std::string* warning = nullptr);
  // With `retention`, the volume can be restored for that long. Without, a retained volume is deleted for good.
  Task<Status> delete_volume(std::string pool_name, std::string volume_name, bool is_forced = false,
                             std::string* warning = nullptr, std::optional<Duration> retention = std::nullopt);
  Task<Status> restore_volume(std::string pool_name, std::string volume_name, std::string* warning = nullptr);
  Task<Result<VolumeDetails>> get_volume_details(std::string pool_name, std::string volume_name);
  Task<Result<VolumeInfo>> get_volume(std::string pool_name, std::string volume_name);
  // Sorted by name. Has at least the first `min_count` volumes above `after_name`, or with 0 all of those.
  Task<Result<std::vector<VolumeInfo>>> list_volumes(std::string pool_name, std::string after_name = "",
                                                     uint32_t min_count = 0);
  Task<Result<VolumeListing>> list_all_volumes();
  Task<Result<std::vector<VolumeUsage>>> list_volume_usage(std::string pool_name);

  // Takes the snapshots at one instant: all, or none. They must be in one pool, and have no IDs. Fails with
  // kAlreadyExists if a name is taken, because that snapshot has other contents.
  Task<Result<std::vector<SnapshotInfo>>> create_snapshots(std::vector<ExportName> names, bool is_expendable,
                                                           std::string* warning = nullptr);
  Task<Result<SnapshotInfo>> get_snapshot(ExportName name);
  // Sorted by volume name, and then oldest first. An empty `volume_name` stands for all.
  Task<Result<std::vector<SnapshotInfo>>> list_snapshots(std::string pool_name, std::string volume_name = "");
  // See proto::DeleteSnapshotRequest for `is_forced`.
  Task<Status> delete_snapshot(ExportName name, std::string* warning = nullptr, bool is_forced = false);
  // Joins a rollback to the same snapshot that is in progress.
  Task<Result<proto::VolumeRollback>> roll_back_volume(ExportName name, RollbackOptions options = {},
                                                       std::string* warning = nullptr);
  Task<Status> set_snapshot_hold(ExportName name, bool is_held, std::string* warning = nullptr);

  // The identity of a credential is "POOL+LABEL". Issuing it again returns the same key.
  Task<Result<proto::PoolCredential>> issue_credential(std::string pool_name, std::string label,
                                                       std::string* warning = nullptr);
  Task<Status> revoke_credential(std::string pool_name, std::string label);
  // Returns the labels.
  Task<Result<std::vector<std::string>>> list_credentials(std::string pool_name);

  Task<Result<std::vector<encryption::KeyInfo>>> audit_keys(encryption::KeyService& keys, bool destroys_leftovers) {
    return encryption::audit_keys(runtime_, endpoint_, fleet_, directory_, keys, destroys_leftovers);
  }
  // Permits a restored cluster to destroy keys.
  Task<Status> adopt_keys() { return encryption::claim_key_ownership(runtime_, endpoint_, fleet_); }

  // Returns those that have contacted a running server within 30 s, or have an attached volume.
  Task<Result<std::vector<GatewayInfo>>> list_gateways();
  // Readmits a revoked name; its earlier credentials stay invalid. `secret` must be the cluster secret.
  Task<Result<GatewayCredential>> issue_gateway_credential(std::string gateway_name, rpc::ClusterSecret secret);
  // Returns once every server that answers has closed the gateway's links, and refuses new ones.
  Task<Result<GatewayRevocation>> revoke_gateway(std::string gateway_name);
  // Fails with kFailedPrecondition unless every running server has the keys of `secret`, and no link uses its second.
  Task<Status> check_secret_rollout(rpc::ClusterSecret secret);

 private:
  static constexpr Duration kServerTimeout = 5s;

  struct Clients {
    Clients(Runtime& runtime, rpc::Endpoint& endpoint, const std::vector<Address>& join_addresses)
        : fleet(runtime, endpoint, join_addresses),
          directory(runtime, endpoint, join_addresses),
          resolver(runtime, endpoint, fleet, directory) {}

    membership::FleetClient fleet;
    directory::DirectoryClient directory;
    ServerResolver resolver;
  };

  template <typename Request>
  Task<Result<typename Request::Response>> call_manager(std::string pool_name, Request request,
                                                        std::string* warning = nullptr);
  // Prefers the manager.
  template <typename Request>
  Task<Result<typename Request::Response>> call_voter(std::string pool_name, Request request);
  Task<Status> set_drain(proto::ServerRef server, bool is_draining);
  Task<Result<std::vector<proto::ServerRef>>> select_drained_servers(ServerSelection selection, bool is_draining);
  // Covers the volumes of `layout`, which must have its shards.
  Task<std::vector<VolumeUsage>> fetch_usage(const proto::PoolLayout& layout);
  // Deletes a clone that `outcome` reports as created if the source's manager refuses it.
  Task<Status> hold_foreign_source(std::string pool_name, std::string volume_name, proto::VolumeSource source,
                                   CreateOutcome outcome, std::string* warning);
  Task<Result<std::vector<ServerRemoval>>> remove_identities(std::vector<std::string> server_names);
  Task<Status> check_target_change(std::string pool_name, TargetChange change);
  // Fails with kAlreadyExists if one of them has another value.
  Task<Status> add_pool_labels(std::string pool_name, pool::LabelList labels);
  Task<Status> send_confirmations(std::vector<proto::ServerRef> servers, bool skips_recovered_disks);
  Task<Result<proto::PoolRef>> find_any_pool(std::string pool_name);
  // `pool_id` is absent before the lookup of `pool_name`.
  [[nodiscard]] Status check_scope(const std::string& pool_name, std::optional<uint64_t> pool_id = std::nullopt) const;
  Task<Result<std::vector<proto::PoolStatus>>> fetch_pools(PoolDetail detail,
                                                           Task<Result<std::vector<proto::PoolRef>>> listing);
  // Fails with kNotFound also while the directory still lists a pool that is being deleted.
  // The layout has this volume and no other.
  Task<Result<proto::PoolLayout>> fetch_volume_layout(std::string pool_name, std::string volume_name,
                                                      bool has_shards = false);
  Task<Result<proto::PoolLayout>> fetch_current_layout(std::string pool_name, proto::LayoutSelection selection);
  Task<Result<std::vector<std::string>>> list_outage_effects(const std::vector<proto::ServerRecord>& servers,
                                                             std::set<uint64_t> server_ids);
  Task<Result<uint32_t>> get_gateway_generation(Address address, std::string gateway_name, bool is_for_credential);
  // As broadcast_gateway_generation(), but calls only the voters of the directory if a majority of them answers.
  Task<Status> publish_gateway_generation(proto::ClusterRecord cluster, std::string gateway_name, uint32_t& generation);
  // Calls every server. Raises `generation` to the highest one that any of them has.
  Task<Result<GatewayRevocation>> broadcast_gateway_generation(std::string gateway_name, uint32_t& generation);
  Task<Result<uint64_t>> count_fitting_pools(proto::PoolTarget target);
  Task<Status> send_pool_creation(proto::CreatePoolRequest request, std::string* warning);
  Task<Result<std::vector<proto::RackSummary>>> list_recent_racks();

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  std::vector<Address> join_addresses_;
  std::shared_ptr<Clients> clients_;
  membership::FleetClient& fleet_ = clients_->fleet;
  directory::DirectoryClient& directory_ = clients_->directory;
  ServerResolver& resolver_ = clients_->resolver;
  std::optional<PoolScope> scope_;
  CallerGuard caller_guard_;
};

}  // namespace fedpool::admin
