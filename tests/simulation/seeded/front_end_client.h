#pragma once

#include "simulation/seeded/checked_volume.h"

namespace fedpool::simulation {

// How a client ends a connection on which requests may be in flight.
enum class Ending {
  kClose,
  kKill,
  kDisconnectAndClose,
  kDisconnectAndWait,  // Also shuts down its sending side in some cases, and closes after the replies or a timeout.
};

// A process on a host of its own, with at most one connection to a volume. `volume` records its requests.
// Destruction closes the connection. Each task resumes its caller outside every process.
class FrontEndClient {
 public:
  FrontEndClient(RunContext& context, CheckedVolume& volume);
  FrontEndClient(const FrontEndClient&) = delete;
  FrontEndClient& operator=(const FrontEndClient&) = delete;
  ~FrontEndClient() { close_socket(); }

  // Requires that the client has no connection.
  Task<Status> connect(SimulatedGateway& gateway, FrontEnd front_end, Duration timeout);
  void start_request(TenantRequest request);
  // Returns the first failure of a request since connect(), or kDeadlineExceeded.
  Task<Status> wait_for_replies(Duration timeout);
  // Returns the writes that have no reply.
  Task<std::vector<TenantRequest>> end_connection(Ending ending);
  // Makes the history check require that those writes take effect. Call it before end_connection().
  void require_completion() { record_->requires_completion = true; }

  [[nodiscard]] SimulatedProcess& get_process() const { return process_; }

 private:
  Task<> run_request(TenantRequest request);
  Task<Result<std::unique_ptr<FrontEndConnection>>> open_connection(SimulatedGateway& gateway, FrontEnd front_end);
  void close_socket();

  RunContext& context_;
  CheckedVolume& volume_;
  SimulatedProcess& process_;
  std::unique_ptr<FrontEndConnection> connection_;
  FrontEnd front_end_{};
  ConnectionRecord* record_ = nullptr;
  Status status_;
  std::list<TenantRequest> unanswered_writes_;
  Condition request_finished_;
  TaskScope requests_;
};

}  // namespace fedpool::simulation
