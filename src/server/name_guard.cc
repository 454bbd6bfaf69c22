#include "server/name_guard.h"

#include <fmt/core.h>

#include "membership/server_record.h"
#include "runtime/condition.h"

namespace fedpool::server {
namespace {

constexpr Duration kFirstCheckDelay = 50ms;
constexpr Duration kMaxCheckDelay = 1min;

}  // namespace

NameGuard::NameGuard(Runtime& runtime, rpc::Endpoint& endpoint, const membership::Membership& membership,
                     NameGuardOptions options)
    : runtime_(runtime),
      endpoint_(endpoint),
      membership_(membership),
      options_(std::move(options)),
      start_time_(runtime.get_time()),
      conflict_timer_(runtime, [this] { std::exchange(options_.handle_conflict, nullptr)(Status(conflict_)); }),
      registration_(endpoint.serve<proto::ClaimNameRequest>(
          [this](proto::ClaimNameRequest request) { return handle_claim(std::move(request)); })) {
  tasks_.spawn(watch_for_conflict());
}

Task<> NameGuard::watch_for_conflict() {
  const proto::ServerRef& local = options_.server;
  for (Duration delay = kFirstCheckDelay; delay < kMaxCheckDelay && options_.is_empty(); delay *= 2) {
    co_await sleep_for(runtime_, delay);
    for (const proto::ServerRecord& record : membership_.list_known_servers()) {
      const proto::ServerRef& other = record.server();
      if (other.name() != local.name() || other.address() == local.address() || !membership::is_alive(record)) continue;
      proto::ClaimNameRequest request;
      *request.mutable_caller() = local;
      request.set_uptime_ms(get_uptime_ms());
      const auto response = co_await endpoint_.call(other.address(), request);
      if (!response.ok() || !response->is_refused() || !options_.is_empty()) continue;
      conflict_ = absl::InvalidArgumentError(
          fmt::format("the running server at {} in rack {} already has the name '{}': choose another --name",
                      other.address(), other.rack(), other.name()));
      conflict_timer_.post();
      co_return;
    }
  }
}

rpc::ResponseTask<proto::ClaimNameRequest> NameGuard::handle_claim(proto::ClaimNameRequest request) const {
  const proto::ServerRef& local = options_.server;
  const bool is_conflict = request.caller().name() == local.name() && request.caller().server_id() != local.server_id();
  proto::ClaimNameRequest::Response response;
  // Two empty servers that start within a round trip may both stop, each with an error that names the other.
  response.set_is_refused(is_conflict && (!options_.is_empty() || get_uptime_ms() >= request.uptime_ms()));
  co_return response;
}

}  // namespace fedpool::server
