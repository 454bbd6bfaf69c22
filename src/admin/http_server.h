#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>

#include "base/task_scope.h"
#include "runtime/runtime.h"

namespace fedpool::admin {

struct HttpRequest {
  // HEAD arrives as GET.
  std::string method;
  // The path and the query.
  std::string target;
  std::string authorization;
  std::string body;
  Address peer_address;
  // Succeeds once the client's socket has been open at some time after this call. Null for a request in memory.
  std::function<Task<Status>()> confirm_client;
  // Charges the connection to a tenant until the response is sent. Returns false if that tenant has its share of the
  // connections. Null for a request in memory.
  std::function<bool(uint64_t tenant_id)> admit_tenant;
};

struct HttpResponse {
  unsigned status_code = 200;
  std::string content_type;
  std::string body;
  std::map<std::string, std::string> headers;
};

// Returns the JSON error document of the API.
HttpResponse make_error_response(unsigned status_code, const Status& status);

// An HTTP/1.1 server with keep-alive, and with bounds on the size and duration of a request and on connections.
class HttpServer {
 public:
  using Handler = std::function<Task<HttpResponse>(HttpRequest)>;

  static constexpr size_t kMaxHeaderBytes = 32 * kKiB;
  static constexpr size_t kMaxBodyBytes = 64 * kKiB;
  // Beyond it, a new connection replaces the one that has waited longest for a request.
  static constexpr size_t kMaxConnectionCount = 256;
  // No tenant gets these. Each may have as many others as are left.
  static constexpr size_t kReservedConnectionCount = 32;
  // For receiving a whole request, and for sending a whole response.
  static constexpr Duration kTransferTimeout = 30s;

  HttpServer(Runtime& runtime, Handler handler) : runtime_(runtime), handler_(std::move(handler)) {}

  Status listen(const Address& address);

 private:
  class Connection;

  Task<> serve_connection(std::unique_ptr<Stream> stream);
  [[nodiscard]] bool has_room_for_tenant(uint64_t tenant_id) const;

  Runtime& runtime_;
  Handler handler_;
  std::unique_ptr<Listener> listener_;
  // By the time of the last response, oldest first.
  std::list<Connection*> connections_;
  TaskScope tasks_;
};

}  // namespace fedpool::admin
