#include "nbd/server.h"

#include <algorithm>
#include <map>

#include "nbd/connection.h"
#include "runtime/linux/socket_network.h"

namespace fedpool::nbd {
namespace {

// The counts of evicted handshakes start anew after this time, or beyond this many hosts.
constexpr Duration kEvictionCountLifetime = 1min;
constexpr size_t kMaxEvictedHostCount = 65536;

class ListeningServer final : public Server {
 public:
  ListeningServer(Runtime& runtime, client::VolumeCatalog& catalog, const ServerOptions& options)
      : context_{.runtime = runtime, .catalog = catalog, .options = options}, connection_closed_(runtime) {}

  Result<Address> listen(const Address& address) override {
    const bool requires_tls = !address.starts_with("unix:");
    auto listener = context_.runtime.get_network().listen(
        address,
        [this, requires_tls](std::unique_ptr<Stream> stream) { add_connection(std::move(stream), requires_tls); });
    FEDPOOL_RETURN_IF_ERROR(listener.status());
    refuse_passed_descriptors(**listener);
    return listeners_.emplace_back(*std::move(listener))->get_address();
  }

  void add_pool_connection(std::unique_ptr<Stream> stream, PermittedPool pool) override {
    add_connection(std::move(stream), /*requires_tls=*/false, std::move(pool));
  }

  void adopt_connection(TransferredConnection connection) override {
    const uint64_t number = ++accepted_count_;
    std::unique_ptr<Stream> stream = connection.stream(context_.runtime);
    connections_.try_emplace(number, context_, std::move(stream), std::move(connection),
                             [this, number] { erase_connection(number); });
  }

  std::unique_ptr<ConnectionPosition> add_position(const ExportName& name) override {
    return std::make_unique<ExportPosition>(context_, name.to_string());
  }

  Task<> shut_down(Duration timeout) override {
    listeners_.clear();
    for (auto& [number, connection] : connections_) connection.close_when_idle();
    const TimePoint deadline = context_.runtime.get_time() + timeout;
    while (!connections_.empty()) {
      if (!co_await connection_closed_.wait_until(deadline)) connections_.clear();
    }
  }

  [[nodiscard]] size_t get_connection_count() const override { return connections_.size(); }

 private:
  void add_connection(std::unique_ptr<Stream> stream, bool requires_tls,
                      std::optional<PermittedPool> pool = std::nullopt) {
    const uint64_t number = ++accepted_count_;
    connections_.try_emplace(number, context_, std::move(stream), requires_tls, std::move(pool),
                             [this, number] { erase_connection(number); });
    if (context_.unauthenticated.size() > context_.options.max_unauthenticated_connections) evict_handshake();
  }

  // A host's evicted connections count as its open ones do. Otherwise a flood from many hosts, each with one connection
  // at a time, would look like as many clients.
  void evict_handshake() {
    if (const TimePoint now = context_.runtime.get_time();
        now >= eviction_reset_time_ || eviction_count_by_host_.size() >= kMaxEvictedHostCount) {
      eviction_count_by_host_.clear();
      eviction_reset_time_ = now + kEvictionCountLifetime;
    }
    std::map<std::string_view, size_t> count_by_host;
    for (const Connection& connection : context_.unauthenticated) ++count_by_host[connection.get_peer_host()];
    for (auto& [host, count] : count_by_host) {
      if (const auto evicted = eviction_count_by_host_.find(host); evicted != eviction_count_by_host_.end())
        count += evicted->second;
    }
    const auto get_count = [&](const Connection& connection) { return count_by_host[connection.get_peer_host()]; };
    Connection& victim = *std::ranges::max_element(context_.unauthenticated, {}, get_count);
    ++eviction_count_by_host_[victim.get_peer_host()];
    victim.close_now();
  }

  void erase_connection(uint64_t number) {
    connections_.erase(number);
    connection_closed_.notify_all();
  }

  ListenerContext context_;
  Condition connection_closed_;
  uint64_t accepted_count_ = 0;
  std::map<std::string, size_t, std::less<>> eviction_count_by_host_;
  TimePoint eviction_reset_time_ = TimePoint::min();
  std::map<uint64_t, Connection> connections_;
  std::vector<std::unique_ptr<Listener>> listeners_;
};

}  // namespace

std::unique_ptr<Server> create_server(Runtime& runtime, client::VolumeCatalog& catalog, ServerOptions options) {
  return std::make_unique<ListeningServer>(runtime, catalog, options);
}

}  // namespace fedpool::nbd
