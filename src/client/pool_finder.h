#pragma once

#include <map>
#include <set>

#include "client/volume/pool_session.h"
#include "directory/directory_client.h"
#include "runtime/batched_call.h"

namespace fedpool::client {

// Finds pools and volumes by name, and owns the pools' sessions. Concurrent lookups in one pool share their requests,
// which fetch only the named volumes and credentials, and the configs that the session lacks.
class PoolFinder {
 public:
  struct Lookup {
    std::shared_ptr<PoolSession> pool;
    std::optional<proto::VolumeLayout> volume;
    std::optional<std::string> credential_key;
    uint64_t layout_revision = 0;  // Of the layout that `volume` and `credential_key` are from.
  };

  using Predicate = std::function<bool(const Lookup&)>;

  // The references must outlive the finder.
  PoolFinder(GatewayContext& gateway, directory::DirectoryClient& directory, Duration timeout)
      : gateway_(gateway), directory_(directory), timeout_(timeout) {}

  // Waits as DirectoryClient::wait_for_current_layout(). Accepts at once an answer that `is_final`. `volume_name` and
  // `identity`, which names a credential, may be empty.
  Task<Result<Lookup>> find_pool(std::string pool_name, std::string volume_name, Predicate is_sufficient,
                                 Predicate is_final = nullptr, std::string identity = "");
  void evict_unused_pools();

 private:
  struct Answer {
    proto::GetPoolLayoutRequest::Response response;  // Without the layout.
    Lookup lookup;
    std::map<std::string, proto::VolumeLayout> volumes;
    std::map<std::string, std::string> credential_keys;  // By identity.
  };

  struct Entry {
    explicit Entry(Scheduler& scheduler) : requests(scheduler) {}

    std::shared_ptr<PoolSession> pool;        // The latest with this name.
    std::multiset<std::string> volume_names;  // Of the lookups in progress.
    std::multiset<std::string> identities;    // Likewise.
    BatchedCall<Result<Answer>> requests;
  };

  Task<Result<Answer>> request_layout(std::string pool_name, Entry& entry);

  GatewayContext& gateway_;
  directory::DirectoryClient& directory_;
  Duration timeout_;
  BatchedCall<Status> cluster_searches_{gateway_.runtime};
  std::map<std::string, Entry> entries_;  // By pool name.
};

}  // namespace fedpool::client
