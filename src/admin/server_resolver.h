#pragma once

#include <set>
#include <string>
#include <vector>

#include "directory/directory_client.h"
#include "membership/fleet_client.h"

namespace fedpool::admin {

// The servers with these names or IDs, and a group: the servers of `rack`, those of `host`, or those of both at once.
struct ServerSelection {
  std::vector<std::string> names;
  std::string rack;
  std::string host;

  [[nodiscard]] bool has_group() const { return !rack.empty() || !host.empty(); }
  [[nodiscard]] bool is_in_group(const proto::ServerRecord& record) const;
  // Returns, for example, "rack 'r1'". Requires has_group().
  [[nodiscard]] std::string describe_group() const;
};

// Fails with kNotFound if a name or the group matches none of `servers`, and with kFailedPrecondition if a name is
// ambiguous or the host is in several racks.
Result<std::vector<proto::ServerRecord>> select_servers(const std::vector<proto::ServerRecord>& servers,
                                                        const ServerSelection& selection);

// Finds the identities that an operator means by a server's name or ID. A name is only a label: a replaced disk leaves
// an identity with the same name, and two hosts may have been given one. Each method fails with kFailedPrecondition,
// and lists the IDs, instead of choosing between hosts.
struct ServerRemoval {
  std::string name;
  std::set<ServerId> server_ids;
  bool is_successor_running = false;  // Only former disks of a server are removed, and its present one stays.
};

class ServerResolver {
 public:
  // The references must outlive the resolver.
  ServerResolver(Runtime& runtime, rpc::Endpoint& endpoint, membership::FleetClient& fleet,
                 directory::DirectoryClient& directory)
      : runtime_(runtime), endpoint_(endpoint), fleet_(fleet), directory_(directory) {}

  // Fails with kUnavailable if no identity answers.
  Task<Result<proto::ServerRef>> find_running_server(std::string server_name);
  // Returns the identities that are drained, or answer neither the caller nor other servers. Fails if there is none,
  // or if the running one still drains.
  Task<Result<ServerRemoval>> find_removable_identities(std::string server_name);
  // Returns whether the directory or a reachable pool refers to this identity.
  Task<bool> is_referenced(proto::ServerRef server);
  // Returns those of `servers` that neither answer nor are referenced. Fails unless every pool's references are known.
  Task<Result<std::vector<proto::ServerRef>>> select_unused_servers(std::vector<proto::ServerRef> servers);
  // A server whose disk is stalled can release nothing, and counts as drained once no shard has a replica on it.
  Task<Result<proto::GetDrainStatusRequest::Response>> get_drain_status(proto::ServerRef server);

 private:
  struct Identity {
    proto::ServerRef server;
    bool is_running = false;
  };

  // Returns each identity of `servers` once: with the address at which it answers, or else with its first one.
  Task<std::vector<Identity>> probe_identities(std::vector<proto::ServerRef> servers);
  // Returns whether this identity answers at its address.
  Task<bool> probe_server(proto::ServerRef server);
  // Fails if `references` show a copy of the disk of `server`: one that runs, or one under another name and address.
  Task<Status> check_single_process(proto::ServerRef server, std::vector<proto::ServerRef> references);
  // Fails if the other servers keep reporting this identity as alive.
  Task<Status> wait_for_silence(proto::ServerRef server);
  // Returns the references of the directory and the pools to the identities with this name, which gossip may not know,
  // and to `known_servers`. A clone gives one identity several names. Skips the lookups that fail, and stores the first
  // error in `*lookup_status` unless that is null.
  Task<std::vector<proto::ServerRef>> find_referenced_identities(std::string server_name,
                                                                 std::vector<proto::ServerRef> known_servers,
                                                                 Status* lookup_status = nullptr);

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  membership::FleetClient& fleet_;
  directory::DirectoryClient& directory_;
};

}  // namespace fedpool::admin
