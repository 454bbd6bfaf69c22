#include "cli/advertised_address.h"

#include <fmt/format.h>

#include <thread>

#include "base/log.h"
#include "cli/files.h"
#include "cli/local_addresses.h"
#include "runtime/condition.h"
#include "runtime/linux/socket_address.h"

namespace fedpool::cli {
namespace {

constexpr Duration kInitialPollInterval = 1s;
constexpr Duration kChangePollInterval = 3s;
constexpr Duration kWarningInterval = 1min;
// An interface that is late, or down for less than this time, does not move the server to the default route.
constexpr Duration kMaxHostAbsence = 30s;

// Omits the names that do not resolve.
SocketAddresses resolve_addresses(const std::vector<Address>& addresses) {
  SocketAddresses resolved;
  for (const Address& address : addresses) {
    std::ranges::copy(resolve_address(address).value_or(SocketAddresses()), std::back_inserter(resolved));
  }
  return resolved;
}

bool is_remote_ipv6(const SocketAddress& address) { return address.get_family() == AF_INET6 && !address.is_loopback(); }

// Debian maps the host name to 127.0.1.1.
void warn_of_loopback_address(const Address& own_address, const std::vector<Address>& join_addresses) {
  const SocketAddresses own = resolve_addresses({own_address});
  if (own.empty() || !own.front().is_loopback()) return;
  if (std::ranges::all_of(resolve_addresses(join_addresses), &SocketAddress::is_loopback)) return;
  log_warning(
      "{} is the loopback address {}, which the hosts of --join cannot reach; check /etc/hosts, or listen on "
      "0.0.0.0",
      own_address, own.front().get_host());
}

}  // namespace

AdvertisedAddress::AdvertisedAddress(Address own_address, std::vector<Address> join_addresses, std::string state_path)
    : own_address_(std::move(own_address)),
      join_addresses_(std::move(join_addresses)),
      state_path_(std::move(state_path)),
      host_(is_wildcard() && !join_addresses_.empty() ? read_small_file(state_path_).value_or("") : "") {}

Address AdvertisedAddress::get_address() const {
  if (!is_wildcard()) return own_address_;
  return (host_.empty() ? get_host_name() : host_) + get_port_suffix();
}

bool AdvertisedAddress::is_host_assigned() const {
  const Address address = host_ + ":0";
  return parse_numeric_address(address).ok() && (accepts_ipv6() || !host_.starts_with('[')) &&
         check_address_is_free(address).ok();
}

std::optional<std::string> AdvertisedAddress::select_host(const std::vector<Address>& peers, Duration absence) const {
  std::vector<Route> routes = list_routes(peers);
  if (!accepts_ipv6()) std::erase_if(routes, &Route::is_ipv6);
  // A name server may return the peers in any order, so the last host wins among equal routes.
  const auto best = std::ranges::min_element(
      routes, {}, [&](const Route& route) { return std::tuple(route.is_ipv6, route.is_default, route.host != host_); });
  if (best != routes.end() && !best->is_default) return best->host;
  if (is_host_assigned()) return host_;
  if (best != routes.end() && (host_.empty() || absence >= kMaxHostAbsence)) return best->host;
  return std::nullopt;
}

Status AdvertisedAddress::select_initial_address() {
  if (!is_wildcard()) warn_of_loopback_address(own_address_, join_addresses_);
  if (!is_wildcard() || join_addresses_.empty()) return absl::OkStatus();
  for (Duration elapsed{};; elapsed += kInitialPollInterval) {
    const SocketAddresses resolved = resolve_addresses(join_addresses_);
    std::vector<Address> peers;
    std::ranges::transform(resolved, std::back_inserter(peers), &SocketAddress::to_string);
    if (!resolved.empty() && !accepts_ipv6() && std::ranges::all_of(resolved, is_remote_ipv6)) {
      return absl::InvalidArgumentError(
          fmt::format("--listen {} accepts only IPv4, but --join has only IPv6 addresses; use --listen [::]{}",
                      own_address_, get_port_suffix()));
    }
    const std::optional<std::string> host = select_host(peers, elapsed);
    if (host || (!resolved.empty() && std::ranges::all_of(resolved, &SocketAddress::is_loopback))) {
      host_ = host.value_or("");
      return absl::OkStatus();
    }
    if (elapsed % kWarningInterval == Duration::zero()) {
      log_warning("waiting until an address of --join resolves and has a route{}; --advertise makes that unnecessary",
                  host_.empty() ? "" : ", or this host has the address " + host_ + " again");
    }
    std::this_thread::sleep_for(kInitialPollInterval);
  }
}

Task<> AdvertisedAddress::wait_for_change(Runtime& runtime) {
  if (!is_wildcard() || join_addresses_.empty()) co_await sleep_until(runtime, TimePoint::max());
  std::vector<Address> peers;
  for (Duration absence{};;) {
    co_await sleep_until(runtime, runtime.get_next_tick(kChangePollInterval));
    absence = is_host_assigned() ? Duration::zero() : absence + kChangePollInterval;
    // A fleet with stable addresses causes no load on its name server.
    if (peers.empty() || absence > Duration::zero()) {
      peers.clear();
      for (const Address& address : join_addresses_) {
        std::ranges::copy(co_await runtime.get_network().list_numeric_addresses(address), std::back_inserter(peers));
      }
    }
    const std::string host = select_host(peers, absence).value_or(host_);
    if (host == host_) continue;
    log_warning("the route to --join now starts at {}, so the server restarts and no longer advertises {}", host,
                get_address());
    host_ = host;
    co_return;
  }
}

void AdvertisedAddress::save_host() const {
  if (host_.empty() || read_small_file(state_path_).value_or("") == host_) return;
  if (const Status status = replace_file(state_path_, host_); !status.ok()) log_warning("{}", get_message(status));
}

}  // namespace fedpool::cli
