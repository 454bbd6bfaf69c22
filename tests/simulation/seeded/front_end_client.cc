#include "simulation/seeded/front_end_client.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "runtime/timeout.h"
#include "simulation/cluster/nbd_connection.h"
#include "simulation/seeded/random_choices.h"

namespace fedpool::simulation {

FrontEndClient::FrontEndClient(RunContext& context, CheckedVolume& volume)
    : context_(context),
      volume_(volume),
      process_(context.simulation.add_process(fmt::format("client-{}", context.client_count++))),
      request_finished_(context.simulation) {}

Task<Result<std::unique_ptr<FrontEndConnection>>> FrontEndClient::open_connection(SimulatedGateway& gateway,
                                                                                  FrontEnd front_end) {
  if (front_end == FrontEnd::kVhostUser) {
    return connect_vhost(
        process_, gateway.get_vhost_guests(),
        {gateway.get_address(front_end), {context_.pools.at(volume_.get_pool_id()).name, volume_.get_name()}});
  }
  NbdClientOptions options{.address = gateway.get_address(front_end),
                           .export_name = context_.pools.at(volume_.get_pool_id()).name + "/" + volume_.get_name(),
                           .uses_structured_replies = context_.random.draw_bool(0.7)};
  if (front_end == FrontEnd::kNbdTls) {
    const proto::PoolCredential& credential = context_.credentials.at(volume_.get_pool_id());
    options.tls = {.identity = credential.identity(), .key = credential.key(), .timeout = 60s};
  }
  return connect_nbd(process_, std::move(options));
}

Task<Status> FrontEndClient::connect(SimulatedGateway& gateway, FrontEnd front_end, Duration timeout) {
  const TimePoint open_time = context_.simulation.get_time();
  auto connection = co_await run_with_timeout(context_.simulation, timeout, open_connection(gateway, front_end));
  if (!connection) co_return absl::DeadlineExceededError("the handshake has not ended");
  FEDPOOL_CHECK(!absl::IsNotFound(connection->status()), "lost volume: {} refuses {}: {}",
                gateway.get_process().get_name(), volume_.get_name(), connection->status().ToString());
  FEDPOOL_CO_RETURN_IF_ERROR(connection->status());
  connection_ = **std::move(connection);
  record_ = &volume_.add_connection({.gateway_name = gateway.get_process().get_name(),
                                     .open_time = open_time,
                                     .gateway_activity = connection_->get_gateway_activity()});
  front_end_ = front_end;
  status_ = absl::OkStatus();
  log_info("{} has opened connection {} to {} at time {} in {}", process_.get_name(), record_->index,
           gateway.get_address(front_end), open_time.time_since_epoch().count(),
           context_.pools.at(volume_.get_pool_id()).name);
  co_return absl::OkStatus();
}

void FrontEndClient::start_request(TenantRequest request) {
  if (connection_->is_open()) requests_.spawn(run_request(request));
}

Task<> FrontEndClient::run_request(TenantRequest request) {
  const auto position =
      request.is_write() ? unanswered_writes_.insert(unanswered_writes_.end(), request) : unanswered_writes_.end();
  const Status status = co_await volume_.run_request(*connection_, *record_, request);
  if (request.is_write() && !absl::IsAborted(status)) unanswered_writes_.erase(position);
  if (status.ok()) FEDPOOL_COVER("front_end.answered_request");
  if (absl::IsAborted(status)) FEDPOOL_COVER("front_end.closed_by_gateway");
  status_.Update(status);
  request_finished_.notify_all();
}

Task<Status> FrontEndClient::wait_for_replies(Duration timeout) {
  const TimePoint deadline = context_.simulation.get_time() + timeout;
  while (!requests_.is_empty()) {
    if (!co_await request_finished_.wait_until(deadline)) co_return absl::DeadlineExceededError("a reply is missing");
  }
  // Requests that end and start at one instant would count as concurrent.
  co_await sleep_for(context_.simulation, 1us);
  co_return status_.ok() && !connection_->is_open() ? absl::AbortedError("the connection is closed") : status_;
}

Task<std::vector<TenantRequest>> FrontEndClient::end_connection(Ending ending) {
  Random& random = context_.random;
  if (front_end_ == FrontEnd::kVhostUser && ending != Ending::kKill) ending = Ending::kClose;
  if (ending == Ending::kDisconnectAndClose || ending == Ending::kDisconnectAndWait) {
    record_->has_disconnect_request = true;
    connection_->request_disconnect();
  }
  // The process passes its output to the kernel meanwhile, unless it is paused.
  co_await sleep_for(context_.simulation, 1us);
  if (ending == Ending::kDisconnectAndWait) {
    if (random.draw_bool(0.7)) connection_->shut_down_sending();
    (co_await wait_for_replies(draw_value<Duration>(random, {100ms, 30s}))).IgnoreError();
  }
  log_info("{} closes connection {} at time {}: has_disconnect_request={} unanswered_write_count={}",
           process_.get_name(), record_->index, context_.simulation.get_time().time_since_epoch().count(),
           record_->has_disconnect_request, unanswered_writes_.size());
  if (!unanswered_writes_.empty()) FEDPOOL_COVER("front_end.closed_with_writes");
  std::vector<TenantRequest> writes(unanswered_writes_.begin(), unanswered_writes_.end());
  if (ending == Ending::kKill) process_.crash(CrashKind::kKill);
  close_socket();
  if (ending == Ending::kKill) process_.restart();
  process_.resume();
  // A later connection opens after the close, not at the same instant.
  co_await sleep_for(context_.simulation, 1us);
  co_return writes;
}

void FrontEndClient::close_socket() {
  requests_.cancel_all();
  unanswered_writes_.clear();
  if (connection_) record_->close_time = context_.simulation.get_time();
  connection_.reset();
}

}  // namespace fedpool::simulation
