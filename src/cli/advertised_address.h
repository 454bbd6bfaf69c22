#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "runtime/runtime.h"

namespace fedpool::cli {

// The address at which peers reach a server. For a wildcard address, its host is the first of these that exists:
//   1. the source address of a route to a join address, other than a default route;
//   2. the host that was advertised last, if this machine still has it;
//   3. the source address of the default route, once the last host has been absent for 30 s.
class AdvertisedAddress {
 public:
  // `own_address` is the value of --advertise or --listen. The file `state_path` stores the last host.
  AdvertisedAddress(Address own_address, std::vector<Address> join_addresses, std::string state_path);

  // Blocks until a host can be selected. Fails if the join addresses all belong to another address family.
  Status select_initial_address();
  // Returns once get_address() has changed, because an address or a route of this machine has.
  Task<> wait_for_change(Runtime& runtime);
  // Stores a selected host for the next start.
  void save_host() const;

  [[nodiscard]] Address get_address() const;

 private:
  [[nodiscard]] bool accepts_ipv6() const { return own_address_.starts_with("[::]:"); }
  [[nodiscard]] bool is_wildcard() const { return accepts_ipv6() || own_address_.starts_with("0.0.0.0:"); }
  [[nodiscard]] std::string get_port_suffix() const { return own_address_.substr(own_address_.rfind(':')); }
  [[nodiscard]] bool is_host_assigned() const;
  // `absence` is the time for which is_host_assigned() has been false.
  [[nodiscard]] std::optional<std::string> select_host(const std::vector<Address>& peers, Duration absence) const;

  Address own_address_;
  std::vector<Address> join_addresses_;
  std::string state_path_;
  std::string host_;  // Numeric. Empty if none is known, or if all peers are on this machine.
};

}  // namespace fedpool::cli
