#pragma once

#include <map>

#include "cli/command.h"
#include "cli/files.h"
#include "directory/directory_client.h"
#include "nbd/server.h"
#include "runtime/linux/blocking_call.h"

namespace fedpool::cli {

// The NBD sockets of --nbd-socket-dir: POOL.sock for each pool. A socket belongs to one pool_id, so a later pool of the
// same name gets a new file. Destruction removes the sockets, but leaves their connections open.
class PoolSockets {
 public:
  // The arguments must outlive the sockets.
  PoolSockets(LinuxRuntime& runtime, const Arguments& arguments, directory::DirectoryClient& directory,
              nbd::Server& server)
      : runtime_(runtime), arguments_(arguments), directory_(directory), server_(server) {}

  // Creates the directory. The sockets follow the cluster's pools from then on.
  Status start_polling();

 private:
  struct Socket {
    PoolId pool_id{};
    std::unique_ptr<Listener> listener;  // Null after a failure, until the next attempt.
    std::string failure;                 // The last that was logged.
  };

  Task<> poll_pools();
  Task<> update_sockets(std::vector<proto::PoolRef> pools);
  // Returns nullopt if the socket is for the gateway's user only.
  Task<Result<std::optional<Group>>> find_socket_group(std::string pool_name);
  Status listen(const std::string& pool_name, const std::optional<Group>& group, Socket& socket);

  LinuxRuntime& runtime_;
  const Arguments& arguments_;
  directory::DirectoryClient& directory_;
  nbd::Server& server_;
  std::map<std::string, Socket> sockets_;  // By pool name.
  BlockingThread group_lookups_{runtime_};
  TaskScope tasks_;
};

}  // namespace fedpool::cli
