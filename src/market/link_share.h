#pragma once

// Network links as a resource of the market. See journal/link-rates.md.

#include "market/market.pb.h"
#include "membership/membership.h"

namespace fedpool::market {

inline constexpr uint64_t kMinLinkRate = 125'000;  // 1 Mbit/s.

// As the operator has declared them, in bytes per second and direction. 0 is unlimited.
struct LinkRates {
  [[nodiscard]] bool is_declared() const { return host > 0 || rack > 0; }

  double host = 0;
  double rack = 0;
};

// Returns the bytes per second that `grant` takes from each direction of a link. A server receives the writes and sends
// the reads, and the gateways beside it do the opposite, so both directions are charged for both.
double get_link_demand(const proto::Grant& grant);
// Returns the bytes per second that growth can still get. Infinite without a declared rate.
double get_unsold_link_rate(const proto::Bid& bid);
inline bool fits_link(const proto::Bid& bid, const proto::Grant& grant) {
  return get_link_demand(grant) <= get_unsold_link_rate(bid);
}

// Sets the link fields of the bid of the server whose view is `membership`, and whose host label is `host`.
// The servers behind a link divide it by their IOPS, so that each ledger decides alone. No server sells what the others
// hold beyond their parts, as after a repair or the arrival of a disk.
void set_link_share(proto::Bid& bid, const LinkRates& rates, const std::string& host,
                    const membership::Membership& membership);

}  // namespace fedpool::market
