#pragma once

#include <map>

#include "nbd/transmission.h"

namespace fedpool::nbd {

class Connection;
class ExportPosition;

// What the connections of one server share.
struct ListenerContext {
  Runtime& runtime;
  client::VolumeCatalog& catalog;
  ServerOptions options;
  IntrusiveList<Connection> unauthenticated;                        // The oldest first.
  std::multimap<std::string, ExportPosition*> positions_by_export;  // Each export's in the order of their handshakes.
  Throttle refusal_log{10s};
};

class ExportPosition final : public ConnectionPosition {
 public:
  ExportPosition(ListenerContext& context, const std::string& export_name)
      : context_(context), entry_(context.positions_by_export.emplace(export_name, this)) {}
  ExportPosition(const ExportPosition&) = delete;
  ExportPosition& operator=(const ExportPosition&) = delete;
  ~ExportPosition() override { context_.positions_by_export.erase(entry_); }

  // For an NBD connection, before wait_before_first_request().
  void set_transmission(Transmission& transmission) { transmission_ = &transmission; }
  Task<> wait_before_first_request() override;
  Task<> wait_before_first_read() override;
  bool try_begin_reads() { return try_follow_earlier_connections(&Transmission::handle_later_read); }

 private:
  // Returns whether no earlier connection must precede this one, and then calls `notify` on each of them.
  bool try_follow_earlier_connections(void (Transmission::*notify)());

  ListenerContext& context_;
  decltype(ListenerContext::positions_by_export)::iterator entry_;
  Transmission* transmission_ = nullptr;  // Stays null for another protocol, whose requests end with its connection.
  bool is_serving_ = false;
};

// One client, from the greeting to the end of transmission.
class Connection : public ListHook {
 public:
  // `destroy` is called from the event loop when the connection has ended, and must destroy it. Without TLS,
  // `socket_pool` limits the client to one pool.
  Connection(ListenerContext& context, std::unique_ptr<Stream> stream, bool requires_tls,
             std::optional<PermittedPool> socket_pool, std::function<void()> destroy);
  // Starts with transmission. `stream` is the result of `transferred.stream`.
  Connection(ListenerContext& context, std::unique_ptr<Stream> stream, TransferredConnection transferred,
             std::function<void()> destroy);

  // Ends the connection and cancels its requests.
  void close_now();
  // Ends the connection once the requests that have started are answered.
  void close_when_idle();
  // Requires that the connection is in ListenerContext::unauthenticated.
  [[nodiscard]] const std::string& get_peer_host() const { return peer_host_; }

 private:
  Task<> run_connection(bool requires_tls);
  Task<> run_adopted_connection(Attachment attachment);
  // Opens the volume if that of `attachment` is null.
  Task<> run_transmission(Attachment attachment);
  Task<Result<std::shared_ptr<client::Volume>>> reopen_volume(const Attachment& attachment);
  Task<> transfer_connection(Attachment attachment, TransferFunction transfer);
  Task<std::optional<Attachment>> run_handshake(bool requires_tls);
  // On success, the connection leaves ListenerContext::unauthenticated.
  bool try_charge_descriptor(const std::string& pool_name);
  Status admit_client(Attachment& attachment, bool has_short_name);
  // Returns the pool of the client's credential.
  Task<Result<PermittedPool>> authenticate_client();
  Task<> watch_credential(Credential credential);

  // Counts a TLS connection in the usage of its pool.
  class PoolReference {
   public:
    PoolReference(const ListenerContext& context, const std::string& pool_name, bool uses_tls)
        : usage_(context.options.usage_by_pool.acquire_value(pool_name)), count_(uses_tls ? 1 : 0) {
      usage_->connection_count += count_;
    }
    PoolReference(const PoolReference&) = delete;
    PoolReference& operator=(const PoolReference&) = delete;
    ~PoolReference() { usage_->connection_count -= count_; }

    Usage& get_usage() { return *usage_; }

   private:
    std::shared_ptr<Usage> usage_;
    size_t count_;
  };

  ListenerContext& context_;
  std::string peer_host_;
  std::optional<PermittedPool> socket_pool_;
  std::string charged_pool_name_;
  PoolQuota::Charge descriptor_charge_;
  Channel channel_;
  std::optional<Credential> credential_;
  std::optional<PoolReference> pool_;
  std::optional<Transmission> transmission_;
  bool is_gateway_stopping_ = false;
  Timer destroy_timer_;
  TaskScope tasks_;
};

}  // namespace fedpool::nbd
