#pragma once

#include <list>

#include "runtime/linux_runtime.h"
#include "vhost/attachment.h"
#include "vhost/connection.h"

namespace fedpool::vhost {

// The vhost-user connections of one thread. Destruction closes them, and their volumes stay attached: a front end
// reconnects to the next gateway, which resubmits the requests in flight.
class Server {
 public:
  // The references must outlive the server.
  Server(LinuxRuntime& runtime, client::VolumeCatalog& catalog, nbd::Server& nbd_server, nbd::ServerOptions options);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server();

  void handle_event(SocketEvent event);

 private:
  struct Entry {
    std::shared_ptr<const Attachment> attachment;
    std::unique_ptr<Connection> connection;
  };

  nbd::ServerOptions options_;
  DeviceContext context_;
  Throttle close_log_{10s};
  std::list<Entry> entries_;
};

}  // namespace fedpool::vhost
