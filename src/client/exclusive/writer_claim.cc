#include "client/exclusive/writer_claim.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "base/test_hooks.h"

namespace fedpool::client {
namespace {

using proto::ExclusiveState;
using replication::kNbdClaimantId;

// The source of a live migration stops about when the destination starts to write.
constexpr Duration kHandoverTimeout = 10s;
// For this long, a holder that has lost its connection keeps the other clients of its gateway waiting. If it returns
// later than another one's claim, it is refused.
constexpr Duration kReconnectionTimeout = 3s;
constexpr Duration kMinClaimInterval = 10ms;
constexpr Duration kMaxClaimInterval = 500ms;
// Leaves time for an attempt through a relay within kHandoverTimeout.
constexpr Duration kQueryTimeout = 2s;
constexpr Duration kReportTimeout = 10s;
constexpr Duration kReportRetryDelay = 1s;

uint64_t make_nbd_claimant_id(std::string_view client_name) {
  return uint64_t{compute_crc32c(to_bytes(client_name))} << 32 | kNbdClaimantId;
}

}  // namespace

WriterClaim::WriterClaim(PoolSession& pool, VolumeId volume_id)
    : pool_(pool), volume_id_(volume_id), reconnection_deadline_(runtime_.get_time() + kReconnectionTimeout) {
  nbd_claimant_.id = kNbdClaimantId;
  nbd_claimant_.state = &nbd_state_;
  nbd_claimant_.activity = ExclusiveState::RUNNING;
}

void WriterClaim::merge_record(const proto::WriterRecord& reported) {
  replication::merge_writer_record(record_, reported);
  rollback_gate_.record_rollback(record_.rollback());
  if (record_.has_holder()) return;
  nbd_state_ = ClaimState::kNew;
  nbd_holder_name_.reset();
}

bool WriterClaim::is_held_by_gateway() const {
  const auto is_named = [&](const Claimant& guest) {
    return guest.id != 0 && guest.id == record_.identity().claimant_id();
  };
  return !gateway_name_.empty() && record_.holder() == gateway_name_ &&
         (replication::may_be_same_gateway(record_.identity(), pool_.get_persistent_id()) ||
          std::ranges::any_of(guests_, is_named));
}

bool WriterClaim::holds_volume(const RequestOrigin& origin) const {
  const Claimant* const guest = origin.find_claimant();
  const Claimant& claimant = guest != nullptr ? *guest : nbd_claimant_;
  const uint64_t holder_id = get_holder_id();
  return !record_.is_retained() && !may_have_yielded_ && is_held_by_gateway() &&
         (guest != nullptr || nbd_holder_name_ == origin.get_client_name()) &&
         *claimant.state != ClaimState::kRefused && (holder_id == claimant.id || holder_id == 0);
}

uint64_t WriterClaim::get_holder_id() const {
  const uint64_t claimant_id = record_.identity().claimant_id();
  return replication::is_nbd_claimant(claimant_id) ? kNbdClaimantId : claimant_id;
}

bool WriterClaim::has_inherited_nbd_holder() const {
  return !has_selected_nbd_client_ && is_held_by_gateway() && get_holder_id() == kNbdClaimantId;
}

bool WriterClaim::is_nbd_holder_unrecorded() const {
  return nbd_holder_name_ && is_held_by_gateway() && get_holder_id() == kNbdClaimantId &&
         record_.identity().claimant_id() != make_nbd_claimant_id(*nbd_holder_name_);
}

bool WriterClaim::is_nbd_holder(std::string_view client_name) const {
  if (nbd_holder_name_) return *nbd_holder_name_ == client_name;
  return has_inherited_nbd_holder() && record_.identity().claimant_id() == make_nbd_claimant_id(client_name);
}

bool WriterClaim::has_nbd_holder_connection() const {
  return (nbd_holder_name_ && has_nbd_writer()) ||
         std::ranges::any_of(nbd_connection_names_, std::bind_front(&WriterClaim::is_nbd_holder, this));
}

bool WriterClaim::has_nbd_writer() const {
  if (nbd_holder_name_) return nbd_clients_.contains(*nbd_holder_name_);
  return std::ranges::any_of(nbd_clients_, [](const auto& entry) { return !entry.second.is_refused; });
}

const Claimant* WriterClaim::find_connected_holder() const {
  const uint64_t holder_id = get_holder_id();
  if (holder_id <= kNbdClaimantId && (has_nbd_writer() || has_nbd_holder_connection())) return &nbd_claimant_;
  const Claimant* holder = nullptr;
  for (const Claimant& guest : guests_) {
    if (guest.id != 0 && guest.id == holder_id) return &guest;
    // A paused guest sends no message when it reconnects.
    const bool may_be_holder =
        holder_id == 0 || (guest.id == 0 && holder_id != kNbdClaimantId && !finished_ids_.contains(holder_id));
    if (may_be_holder && (holder == nullptr || guest.activity == ExclusiveState::RUNNING)) holder = &guest;
  }
  return holder;
}

bool WriterClaim::may_holder_reconnect() const {
  const uint64_t holder_id = get_holder_id();
  return runtime_.get_time() < reconnection_deadline_ && holder_id != 0 && !finished_ids_.contains(holder_id);
}

Status WriterClaim::check_local_holder(const Claimant& claimant) const {
  const uint64_t holder_id = get_holder_id();
  if (!is_held_by_gateway() || holder_id == claimant.id || holder_id == 0) return absl::OkStatus();
  const Claimant* const holder = find_connected_holder();
  const bool must_wait = *claimant.state == ClaimState::kMigrated
                             ? holder != nullptr && holder->activity == ExclusiveState::RUNNING
                             : holder != nullptr || may_holder_reconnect();
  if (!must_wait) return absl::OkStatus();
  return absl::AlreadyExistsError(
      fmt::format("the exclusive volume is held by another client of gateway {}; stop that client", gateway_name_));
}

Task<Status> WriterClaim::select_nbd_client(std::string client_name, TimePoint deadline) {
  const TimePoint refusal_time = runtime_.get_time() + kHandoverTimeout;
  for (; record_.has_holder() && nbd_holder_name_ != client_name; co_await sleep_for(runtime_, kMinClaimInterval)) {
    const TimePoint now = runtime_.get_time();
    const auto client = nbd_clients_.find(client_name);
    const bool has_other_holder = nbd_holder_name_ || (has_inherited_nbd_holder() && !is_nbd_holder(client_name));
    if (!has_other_holder || (!has_nbd_holder_connection() && now >= reconnection_deadline_)) {
      nbd_holder_name_ = std::move(client_name);
      has_selected_nbd_client_ = true;
      if (client != nbd_clients_.end()) {
        client->second.is_refused = false;
        finished_ids_.erase(kNbdClaimantId);
      }
      if (is_nbd_holder_unrecorded()) start_report();
      break;
    }
    if (now >= refusal_time || (client != nbd_clients_.end() && client->second.is_refused)) {
      if (client != nbd_clients_.end()) client->second.is_refused = true;
      co_return absl::PermissionDeniedError(
          fmt::format("the exclusive volume is held by another client of gateway {}; stop one of them", gateway_name_));
    }
    if (now >= deadline) co_return absl::DeadlineExceededError("another client holds the exclusive volume");
  }
  co_return absl::OkStatus();
}

Task<Status> WriterClaim::acquire_volume(const RequestOrigin& origin, TimePoint deadline) {
  if (origin.find_claimant() != nullptr) co_return co_await claim_volume(origin, deadline);
  const std::string client_name(origin.get_client_name());
  while (!may_write(origin)) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await select_nbd_client(client_name, deadline));
    const Status status = co_await claim_volume(origin, deadline);
    // A client that has never been the holder excludes no later one.
    if (absl::IsPermissionDenied(status) && nbd_state_ != ClaimState::kHolder && nbd_holder_name_ == client_name)
      nbd_holder_name_.reset();
    FEDPOOL_CO_RETURN_IF_ERROR(status);
  }
  co_return absl::OkStatus();
}

// Also succeeds once another NBD client than that of `origin` uses the claim.
Task<Status> WriterClaim::claim_volume(const RequestOrigin& origin, TimePoint deadline) {
  const Mutex::Guard lock = co_await claim_queue_.lock();
  Claimant* const guest = origin.find_claimant();
  Claimant& claimant = guest != nullptr ? *guest : nbd_claimant_;
  Status status = absl::UnavailableError("the pool's manager does not answer");
  // A new NBD connection resets the shared time, but must not prolong this wait.
  std::optional<TimePoint> refusal_time = claimant.refusal_time;
  for (Duration interval = kMinClaimInterval; !may_write(origin);
       interval = std::min(2 * interval, kMaxClaimInterval)) {
    if (guest == nullptr && record_.has_holder() && nbd_holder_name_ != origin.get_client_name()) break;
    if (*claimant.state == ClaimState::kRefused)
      co_return absl::PermissionDeniedError("the guest was refused the exclusive volume before; restart it");
    // Another host may have written since, so the client's caches are outdated. The manager decides for a guest.
    if (guest == nullptr && nbd_state_ == ClaimState::kHolder && !FEDPOOL_PLANTED_BUG("exclusive.claim_after_loss")) {
      co_return absl::PermissionDeniedError(
          fmt::format("gateway {} has lost the exclusive volume{}; stop its clients on this host", gateway_name_,
                      record_.holder().empty() ? "" : " to gateway " + record_.holder()));
    }
    if (runtime_.get_time() >= deadline) {
      co_return absl::DeadlineExceededError(fmt::format(
          "cannot claim the exclusive volume{}: {}",
          record_.holder().empty() ? "" : ", which gateway " + record_.holder() + " held last", get_message(status)));
    }
    const bool may_claim = check_local_holder(claimant).ok();
    sent_claim_count_ += may_claim ? 1 : 0;
    status =
        co_await call_manager(may_claim ? Request::CLAIM : Request::QUERY, &claimant, deadline - runtime_.get_time());
    if (status.ok() && may_claim) {
      FEDPOOL_COVER("exclusive.claimed");
      may_have_yielded_ = false;
      decided_claim_count_ = sent_claim_count_;
      interval = kMinClaimInterval;  // The manager ignores a claim that is based on an outdated record.
    }
    if (status.ok() && may_write(origin)) break;
    if (status.ok()) status = check_local_holder(claimant);
    if (absl::IsAlreadyExists(status)) {
      refusal_time = refusal_time.value_or(runtime_.get_time());
      claimant.refusal_time = claimant.refusal_time.value_or(runtime_.get_time());
      if (runtime_.get_time() >= *refusal_time + kHandoverTimeout)
        status = absl::PermissionDeniedError(status.message());
    }
    if (absl::IsPermissionDenied(status) && guest != nullptr) *guest->state = ClaimState::kRefused;
    if (absl::IsPermissionDenied(status) || absl::IsNotFound(status)) co_return status;
    co_await sleep_for(runtime_, interval);
  }
  claimant.refusal_time.reset();
  co_return absl::OkStatus();
}

void WriterClaim::record_exclusive_write(const RequestOrigin& origin) {
  Claimant* const guest = origin.find_claimant();
  if (guest == nullptr) {
    nbd_state_ = has_nbd_writer() ? ClaimState::kHolder : ClaimState::kNew;
  } else if (*guest->state < ClaimState::kHolder) {
    *guest->state = ClaimState::kHolder;
    if (record_.identity().claimant_id() == 0) start_report();  // Names the guest in a claim of 0.5.0.
  }
}

void WriterClaim::add_writer(std::string_view client_name) {
  ++nbd_clients_[std::string(client_name)].writer_count;
  nbd_claimant_.refusal_time.reset();
  finished_ids_.erase(kNbdClaimantId);
}

void WriterClaim::remove_writer(std::string_view client_name, bool has_finished) {
  const auto client = nbd_clients_.find(client_name);
  FEDPOOL_CHECK(client != nbd_clients_.end(), "client_name={} has no writer", client_name);
  if (--client->second.writer_count > 0) return;
  nbd_clients_.erase(client);
  if (nbd_holder_name_ ? *nbd_holder_name_ != client_name : has_nbd_writer()) return;
  if (has_finished) {
    nbd_state_ = ClaimState::kNew;
    nbd_holder_name_.reset();
  }
  record_departure(kNbdClaimantId, has_finished);
}

void WriterClaim::add_nbd_connection(std::string_view client_name) { nbd_connection_names_.emplace(client_name); }

void WriterClaim::remove_nbd_connection(std::string_view client_name) {
  const auto connection = nbd_connection_names_.find(client_name);
  FEDPOOL_CHECK(connection != nbd_connection_names_.end(), "client_name={} has no connection", client_name);
  nbd_connection_names_.erase(connection);
}

void WriterClaim::update_guest(Claimant& guest) {
  if (!guest.is_linked()) guests_.push_back(guest);
  guest.refusal_time.reset();
  if (guest.id == 0) return;
  finished_ids_.erase(guest.id);
  start_report();
}

void WriterClaim::remove_guest(Claimant& guest, bool has_finished) {
  guest.unlink();
  record_departure(guest.id, has_finished);
}

void WriterClaim::record_departure(uint64_t claimant_id, bool has_finished) {
  if (!has_finished) {
    reconnection_deadline_ = runtime_.get_time() + kReconnectionTimeout;
  } else if (record_.has_holder()) {
    finished_ids_.insert(claimant_id);
    start_report();
  }
}

void WriterClaim::start_report() {
  report_.cancel_all();
  if (record_.has_holder()) report_.spawn(report_holder());
}

// The QUERY keeps the volume writable for the next NBD client on this host while no manager answers.
Task<> WriterClaim::report_holder() {
  for (;; co_await sleep_for(runtime_, kReportRetryDelay)) {
    const Duration query_timeout =
        pool_.get_endpoint().get_round_trip().extend_delay(kQueryTimeout, rpc::kTimeoutRoundTripCount);
    Status status = co_await call_manager(Request::QUERY, nullptr, query_timeout);
    if (const uint64_t claim_count = sent_claim_count_;
        status.ok() && claim_count > decided_claim_count_ && !finished_ids_.empty() && record_.holder().empty()) {
      status = co_await call_manager(Request::YIELD, nullptr, kReportTimeout);
      if (status.ok()) decided_claim_count_ = std::max(decided_claim_count_, claim_count);
    }
    if (status.ok() && is_held_by_gateway()) {
      // A guest may have exited or been reset while the gateway was down, so any client's end yields its claim.
      const bool has_finished =
          get_holder_id() == kNbdClaimantId ? finished_ids_.contains(kNbdClaimantId) : !finished_ids_.empty();
      const Claimant* const holder = find_connected_holder();
      bool must_yield = holder == nullptr && has_finished;
      if (must_yield && may_holder_reconnect()) continue;
      if (holder != nullptr && (holder->id > kNbdClaimantId || is_nbd_holder_unrecorded())) {
        const bool is_migrating = holder->activity == ExclusiveState::MIGRATING;
        status = co_await call_manager(Request::SET_ACTIVITY, holder, kReportTimeout);
        // Before the version gate opens, a claim names no guest, and no destination can take it.
        must_yield = status.ok() && is_migrating && record_.identity().claimant_id() == 0;
      }
      if (must_yield) {
        FEDPOOL_COVER("exclusive.yielded");
        may_have_yielded_ = true;
        status = co_await call_manager(Request::YIELD, nullptr, kReportTimeout);
        if (status.ok() && is_held_by_gateway()) continue;  // A delayed request has changed the revision.
      }
    }
    if (status.ok() || absl::IsNotFound(status) || pool_.is_unlisted()) break;
  }
  finished_ids_.clear();
}

Task<Status> WriterClaim::call_manager(Request::Action action, const Claimant* claimant, Duration timeout) {
  const proto::PoolLayout& layout = pool_.get_layout();
  const std::vector<proto::ServerRef> voters(layout.voters().begin(), layout.voters().end());
  if (!manager_) manager_.emplace(runtime_, pool_.get_endpoint(), consensus::GroupId{layout.pool_id()}, voters);
  manager_->add_voters(voters);
  Request request;
  request.set_pool_id(layout.pool_id());
  request.set_volume_id(to_number(volume_id_));
  request.set_action(action);
  request.set_known_revision(record_.revision());
  request.mutable_identity()->set_persistent_id(pool_.get_persistent_id());
  if (claimant != nullptr) {
    const bool is_named = claimant == &nbd_claimant_ && nbd_holder_name_;
    request.mutable_identity()->set_claimant_id(is_named ? make_nbd_claimant_id(*nbd_holder_name_) : claimant->id);
    request.set_has_written(claimant != &nbd_claimant_ && *claimant->state == ClaimState::kHolder);
    request.set_has_migrated(*claimant->state == ClaimState::kMigrated);
    request.set_activity(claimant->activity);
  }
  const Address relay_address = pool_.get_relay_address();
  request.set_requests_relay(!relay_address.empty());
  Result<Request::Response> response;
  if (relay_address.empty()) {
    response = co_await manager_->call_leader(std::move(request), timeout);
  } else {
    response = co_await pool_.get_endpoint().call(relay_address, request, std::min(timeout, kReportTimeout));
  }
  if (response.ok()) merge_record(response->writer());
  if (absl::IsUnavailable(response.status())) pool_.request_layout();  // The voters may have changed.
  co_return response.status();
}

}  // namespace fedpool::client
