#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "directory/layout_finder.h"
#include "membership/membership.pb.h"
#include "pool/pool.pb.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"

namespace fedpool::directory {

// Covers several elections.
inline constexpr Duration kLeaderTimeout = 8s;
// Lets a status report within 2 s that no voter of the directory answers.
inline constexpr Duration kStatusSilenceTimeout = 500ms;

using LayoutResult = Result<proto::GetPoolLayoutRequest::Response>;

// Access to the directory for tools, gateways and servers. Calls may run concurrently; the client must outlive them.
// All methods are idempotent. They fail with kFailedPrecondition if the cluster is not initialized, and with
// kUnavailable if no server or no directory answers.
class DirectoryClient {
 public:
  // `join_addresses` may contain dead and silent addresses. A server passes its own address.
  DirectoryClient(Runtime& runtime, rpc::Endpoint& endpoint, std::vector<Address> join_addresses);
  ~DirectoryClient();

  // Returns once any server has named the directory. Waits up to `timeout` while the join addresses do not answer or
  // are not initialized.
  Task<Status> wait_for_cluster(Duration timeout);
  // Returns 0 before that.
  [[nodiscard]] uint64_t get_cluster_id() const;

  // See membership::FleetClient::locate_servers(). Needs no directory.
  Task<Address> locate_server(proto::ServerRef server);

  // Returns the manager's layout if it answers promptly, otherwise the newest from a voter or member, which may lack
  // committed changes. Needs no manager, pool quorum or directory. Fails with kNotFound only if the directory
  // confirms that there is no such pool. Never returns to a pool that it knows to be deleted. Honors
  // accepts_unverified only until the lookups of the pool have found no manager for the time of an election.
  Task<LayoutResult> find_layout(std::string pool_name, LayoutQuery query);
  // As find_layout(), without confirmation. By default the layout has all shards and no volumes.
  // `is_repeated` sets accepts_unverified.
  Task<Result<proto::PoolLayout>> fetch_layout(std::string pool_name, proto::LayoutSelection selection = {},
                                               bool is_repeated = false);
  // Repeats `find`, a call of find_layout() with confirmation, for up to `timeout`, until the answer has every change
  // that was committed before the call. If the pool has no manager after the time of an election, accepts the last
  // known layout instead, provided that `is_sufficient()`. Waits ten times as long for an overloaded manager.
  Task<LayoutResult> wait_for_current_layout(std::string pool_name, Duration timeout,
                                             std::function<Task<LayoutResult>()> find,
                                             std::function<bool()> is_sufficient);
  // As wait_for_current_layout(), with any layout sufficient.
  Task<Result<proto::PoolLayout>> fetch_current_layout(std::string pool_name, proto::LayoutSelection selection = {});
  // The same without the memory for all records. See pool::visit_catalog_pages().
  Task<Status> visit_current_layout(std::string pool_name, proto::LayoutSelection selection,
                                    std::function<void(proto::PoolLayout& page)> visit_page);

  // The next three see every committed change while the directory can elect a leader. Otherwise they use the newest
  // answer of a voter that has caught up since its start. Sorted by name. The listings also use that of any other
  // voter, and with `accepts_partial_list` wait for no election and need no voter. The live servers then add the pools
  // that the answer lacks. They also add those that have not registered since a loss of the directory.
  // `silence_timeout` limits the wait for a leader if no voter runs.
  Task<Result<std::vector<proto::PoolRef>>> list_pools(bool accepts_partial_list = false,
                                                       Duration silence_timeout = kLeaderTimeout);
  Task<Result<std::vector<std::string>>> list_pool_names();
  // Fails with kUnavailable without a leader, and while a pool may not have registered since a loss of the directory.
  Task<Status> check_complete_listing();
  // kNotFound is never stale.
  Task<Result<proto::PoolRef>> find_pool(std::string pool_name);

  // Fails with kNotFound only if unregister_pool(pool_id) was committed, so that its data may be deleted. An identifier
  // that the directory does not know yields kFailedPrecondition. With `was_registered`, the caller asserts that
  // register_pool() once succeeded for the pool, which lets the directory recognize a deletion that it has forgotten.
  Task<Result<proto::PoolRef>> find_pool_by_id(PoolId pool_id, bool was_registered = false,
                                               proto::DirectoryPosition registered_position = {});

  // Claims the name, or updates the voters unless a higher `revision` is registered. Fails with kAlreadyExists if
  // another pool has the name, with kNotFound if this pool_id was unregistered, and with kResourceExhausted if the
  // directory is full. `was_registered` is as in find_pool_by_id().
  // Sends `*position`, unless that is null, and sets it to that of the response.
  Task<Status> register_pool(proto::PoolRef pool, uint64_t revision, bool was_registered = false,
                             proto::DirectoryPosition* position = nullptr);
  // Frees the name, and refuses later registrations of `pool_id`, even if it was never registered. The latest 16,384
  // identifiers are remembered.
  Task<Status> unregister_pool(PoolId pool_id);

 private:
  class Implementation;

  Task<Result<proto::PoolLayout>> fetch_page(std::string pool_name, bool is_repeated, proto::LayoutSelection selection);
  Task<Result<proto::PoolLayout>> fetch_current_page(std::string pool_name, proto::LayoutSelection selection);
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fedpool::directory
