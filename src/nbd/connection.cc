#include "nbd/connection.h"

#include <absl/cleanup/cleanup.h>

#include "base/credential_identity.h"
#include "base/log.h"
#include "base/names.h"
#include "runtime/peer_process.h"
#include "runtime/tls_stream.h"

namespace fedpool::nbd {
namespace {

std::string parse_peer_host(const Stream& stream) {
  const Address address = stream.get_peer_address();
  return address.substr(0, address.rfind(':'));
}

// NBD has no client identifier, and one client may open several connections.
std::string identify_client(const Stream& stream) {
  const pid_t process_id = find_peer_process_id(stream);
  return process_id != 0 ? std::to_string(process_id) : parse_peer_host(stream);
}

Status check_short_name(const ServerOptions& options, Attachment& attachment, bool has_short_name) {
  if (options.short_names == nullptr || attachment.name.is_snapshot()) return absl::OkStatus();
  const auto entry = ShortNameTable::make_entry(options.get_cluster_id(), attachment.client_name, attachment.name);
  if (has_short_name) return options.short_names->check_entry(attachment.short_name_entry.emplace(entry));
  options.short_names->erase_outdated_entry(entry);
  return absl::OkStatus();
}

}  // namespace

Task<> ExportPosition::wait_before_first_request() {
  while (!try_follow_earlier_connections(&Transmission::handle_later_connection)) {
    co_await sleep_for(context_.runtime, kOrphanPollInterval);
  }
  is_serving_ = true;
}

Task<> ExportPosition::wait_before_first_read() {
  while (!try_begin_reads()) co_await sleep_for(context_.runtime, kOrphanPollInterval);
}

// The earlier connections may themselves still wait.
bool ExportPosition::try_follow_earlier_connections(void (Transmission::*notify)()) {
  const std::ranges::subrange earlier_positions(context_.positions_by_export.lower_bound(entry_->first), entry_);
  const bool must_wait = std::ranges::any_of(earlier_positions, [](const auto& entry) {
    const ExportPosition& earlier = *entry.second;
    return !earlier.is_serving_ ||
           (earlier.transmission_ != nullptr && earlier.transmission_->has_orphaned_requests() &&
            !FEDPOOL_PLANTED_BUG("nbd.overtake_closed_connection"));
  });
  for (const auto& [name, earlier] : earlier_positions) {
    if (earlier->transmission_ == nullptr) continue;
    if (!must_wait) {
      std::invoke(notify, *earlier->transmission_);
    } else if (transmission_ != nullptr && earlier->is_serving_) {
      transmission_->inherit_progress(*earlier->transmission_);
    }
  }
  return !must_wait;
}

Connection::Connection(ListenerContext& context, std::unique_ptr<Stream> stream, bool requires_tls,
                       std::optional<PermittedPool> socket_pool, std::function<void()> destroy)
    : context_(context),
      socket_pool_(std::move(socket_pool)),
      channel_(context.runtime),
      destroy_timer_(context.runtime, std::move(destroy)) {
  if (requires_tls || (socket_pool_ && !try_charge_descriptor(socket_pool_->name))) {
    peer_host_ = requires_tls ? parse_peer_host(*stream) : "unix:" + socket_pool_->name;
    context_.unauthenticated.push_back(*this);
  }
  channel_.attach_stream(std::move(stream));
  channel_.set_deadline(context_.runtime.get_time() + context_.options.handshake_timeout);
  tasks_.spawn(run_connection(requires_tls));
}

Connection::Connection(ListenerContext& context, std::unique_ptr<Stream> stream, TransferredConnection transferred,
                       std::function<void()> destroy)
    : context_(context),
      descriptor_charge_(std::move(transferred.descriptor_charge)),
      channel_(context.runtime),
      credential_(std::move(transferred.credential)),
      destroy_timer_(context.runtime, std::move(destroy)) {
  channel_.attach_stream(std::move(stream));
  channel_.get_input().push_copy(to_bytes(transferred.unread_input));
  if (credential_) tasks_.spawn(watch_credential(*credential_));
  tasks_.spawn(run_adopted_connection(std::move(transferred.attachment)));
}

void Connection::close_now() {
  unlink();
  destroy_timer_.post();
}

void Connection::close_when_idle() {
  is_gateway_stopping_ = true;
  if (transmission_) {
    transmission_->stop_reading();
  } else {
    close_now();
  }
}

Task<> Connection::run_connection(bool requires_tls) {
  if (std::optional<Attachment> attachment = co_await run_handshake(requires_tls)) {
    const auto& route_export = context_.options.route_export;
    const TransferFunction transfer = route_export ? route_export(attachment->name) : nullptr;
    co_await (transfer ? transfer_connection(*std::move(attachment), transfer)
                       : run_transmission(*std::move(attachment)));
  }
  close_now();
}

Task<> Connection::run_adopted_connection(Attachment attachment) {
  co_await run_transmission(std::move(attachment));
  close_now();
}

Task<> Connection::run_transmission(Attachment attachment) {
  const std::string export_name = attachment.name.to_string();
  if (!pool_) pool_.emplace(context_, attachment.name.pool_name, credential_.has_value());
  if (!attachment.volume) {
    Result<std::shared_ptr<client::Volume>> volume = co_await reopen_volume(attachment);
    if (!volume.ok()) {
      if (context_.refusal_log.try_acquire(context_.runtime.get_time())) {
        log_warning("closing an NBD connection to export={}: {}", export_name, get_message(volume.status()));
      }
      co_return;
    }
    attachment.volume = *std::move(volume);
  }
  const uint64_t fence_number = co_await attachment.volume->observe_writers();
  if (const TimePoint now = context_.runtime.get_time(); !channel_.is_peer_closed()) {
    attachment.open_time = now;
    attachment.open_fence_number = fence_number;
  }
  if (attachment.short_name_entry) context_.options.short_names->add_connection(*attachment.short_name_entry);
  channel_.get_stream().write_copy(to_bytes(attachment.last_reply));
  ExportPosition position(context_, export_name);
  attachment.volume->add_connection();
  bool has_client_closed = false;
  bool is_peer_closed = false;
  // The client of a stopping gateway has not detached, so its volume must stay guarded against a deletion.
  const absl::Cleanup remove_connection = [&] {
    if (attachment.short_name_entry)
      context_.options.short_names->remove_connection(*attachment.short_name_entry,
                                                      has_client_closed || is_peer_closed);
    if (is_gateway_stopping_) return;
    if (!has_client_closed) attachment.volume->record_interruption();
    attachment.volume->remove_connection();
  };
  channel_.get_stream().disable_send_timeout();
  channel_.allow_offload(context_.runtime);
  transmission_.emplace(context_.runtime, channel_, attachment, context_.options, pool_->get_usage());
  co_await attachment.volume->wait_for_attachment_report();
  position.set_transmission(*transmission_);
  co_await position.wait_before_first_request();
  co_await transmission_->serve_requests([&] { return position.try_begin_reads(); });
  has_client_closed = transmission_->has_client_closed();
  is_peer_closed = channel_.is_peer_closed();
}

Task<Result<std::shared_ptr<client::Volume>>> Connection::reopen_volume(const Attachment& attachment) {
  if (credential_ && pool_->get_usage().connection_count > context_.options.max_connections_per_pool) {
    co_return absl::ResourceExhaustedError("the pool has too many connections");
  }
  if (attachment.name.is_snapshot()) co_return co_await open_volume_or_snapshot(context_.catalog, attachment.name);
  co_return co_await context_.catalog.reopen_volume(attachment.name, attachment.size_bytes);
}

Task<> Connection::transfer_connection(Attachment attachment, TransferFunction transfer) {
  if (!co_await channel_.flush_output()) co_return;
  attachment.volume.reset();
  pool_.reset();
  std::string input(to_text(channel_.get_input().take_bytes(channel_.get_input().size())));
  DetachedStream stream = channel_.detach_stream()->detach_connection();
  if (stream) transfer({std::move(stream), std::move(input), std::move(attachment), credential_, descriptor_charge_});
}

bool Connection::try_charge_descriptor(const std::string& pool_name) {
  if (charged_pool_name_ == pool_name) return true;
  PoolQuota::Charge charge = context_.options.descriptor_quota.try_charge(pool_name, 1);
  if (!charge) return false;
  descriptor_charge_ = std::move(charge);
  charged_pool_name_ = pool_name;
  unlink();
  return true;
}

// The refusal comes this late because clients report only the error of the option that selects the export.
Status Connection::admit_client(Attachment& attachment, bool has_short_name) {
  if (const std::string& pool_name = attachment.name.pool_name; !try_charge_descriptor(pool_name)) {
    const Status refusal = absl::ResourceExhaustedError(
        fmt::format("pool '{}' has its share of this gateway's file descriptors; close some connections", pool_name));
    if (context_.refusal_log.try_acquire(context_.runtime.get_time()))
      log_warning("refused an NBD client: {}", get_message(refusal));
    return refusal;
  }
  attachment.client_name = identify_client(channel_.get_stream());
  return check_short_name(context_.options, attachment, has_short_name);
}

Task<std::optional<Attachment>> Connection::run_handshake(bool requires_tls) {
  Negotiation negotiation(context_.runtime, channel_, context_.catalog,
                          std::bind_front(&Connection::admit_client, this));
  if (!co_await negotiation.exchange_greeting()) co_return std::nullopt;
  if (!requires_tls) co_return co_await negotiation.negotiate_export(socket_pool_);

  if (!co_await negotiation.wait_for_start_tls()) co_return std::nullopt;
  const Address peer_address = channel_.get_stream().get_peer_address();
  const Result<PermittedPool> pool = co_await authenticate_client();
  if (!pool.ok()) {
    if (context_.refusal_log.try_acquire(context_.runtime.get_time())) {
      log_warning("refused NBD client at address={}: {}", peer_address, get_message(pool.status()));
    }
    co_return std::nullopt;
  }
  const size_t max_count = context_.options.max_connections_per_pool;
  if (pool_.emplace(context_, pool->name, true).get_usage().connection_count > max_count) {
    pool_.reset();
    co_await negotiation.refuse_client(
        fmt::format("pool '{}' has reached the limit of {} connections", pool->name, max_count));
    co_return std::nullopt;
  }
  try_charge_descriptor(pool->name);
  co_return co_await negotiation.negotiate_export(*pool);
}

Task<Result<PermittedPool>> Connection::authenticate_client() {
  Result<client::CredentialKey> key;
  const auto find_key = [&](std::string identity) -> Task<Result<std::string>> {
    FEDPOOL_CO_RETURN_IF_ERROR(validate_name(get_identity_pool_name(identity)));
    const Duration remaining_time = channel_.get_deadline() - context_.runtime.get_time();
    key = co_await context_.catalog.get_credential_key(get_identity_pool_name(identity), identity);
    channel_.set_deadline(context_.runtime.get_time() + remaining_time);
    FEDPOOL_CO_RETURN_IF_ERROR(key.status());
    co_return key->key;
  };
  const TlsServerOptions options = {.find_key = find_key,
                                    .timeout = channel_.get_deadline() - context_.runtime.get_time(),
                                    .excludes_key_lookup = true};
  Result<AcceptedTlsStream> accepted = co_await accept_tls(context_.runtime, channel_.detach_stream(), options);
  FEDPOOL_CO_RETURN_IF_ERROR(accepted.status());
  FEDPOOL_CO_RETURN_IF_ERROR(key.status());
  channel_.attach_stream(std::move(accepted->stream));
  credential_ = {accepted->identity, *key};
  tasks_.spawn(watch_credential(*credential_));
  co_return PermittedPool{get_identity_pool_name(accepted->identity), key->pool_id};
}

// A pool that cannot be reached keeps its clients: only a definite answer revokes a credential.
Task<> Connection::watch_credential(Credential credential) {
  auto& [identity, key] = credential;
  Result<client::CredentialKey> current_key = key;
  while (current_key.ok() ? current_key->is_same_key(key) : !absl::IsNotFound(current_key.status())) {
    if (current_key.ok()) key = *current_key;
    co_await sleep_for(context_.runtime, context_.options.credential_check_interval);
    current_key = co_await context_.catalog.refresh_credential_key(get_identity_pool_name(identity), identity, key);
  }
  log_info("closing an NBD connection: credential={} was revoked", identity);
  close_now();
}

}  // namespace fedpool::nbd
