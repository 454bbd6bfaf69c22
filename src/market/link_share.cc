#include "market/link_share.h"

#include <algorithm>
#include <cmath>

#include "shaper/write_cost.h"

namespace fedpool::market {
namespace {

// The rest is for packet headers, bursts, hedges, failover and repair.
constexpr double kSellableLinkFraction = 0.7;
// The frame headers of a request and its reply, and the version probes of a read.
constexpr uint64_t kRequestOverheadBytes = 512;

// The other servers behind one link.
struct LinkPeers {
  void add_server(const proto::ServerOffer& offer) {
    iops += static_cast<double>(offer.advertised_iops());
    granted_rate += static_cast<double>(offer.granted_link_rate());
  }

  double iops = 0;
  double granted_rate = 0;
};

void limit_to_link(proto::Bid& bid, double link_rate, const LinkPeers& peers) {
  if (link_rate == 0) return;
  const double sellable_rate = kSellableLinkFraction * link_rate;
  const double own_rate = sellable_rate * bid.device_iops() / (bid.device_iops() + peers.iops);
  const double share = std::clamp(sellable_rate - peers.granted_rate, 0.0, own_rate);
  const bool is_first = bid.link_rate() == 0;
  bid.set_sellable_link_rate(is_first ? share : std::min(bid.sellable_link_rate(), share));
  bid.set_link_rate(is_first ? link_rate : std::min(bid.link_rate(), link_rate));
}

}  // namespace

double get_link_demand(const proto::Grant& grant) {
  const uint64_t unit_bytes = std::min(shaper::get_request_bytes(grant.request_bytes()), kIoUnitBytes);
  return grant.is_standby() ? 0 : grant.iops() * static_cast<double>(unit_bytes + kRequestOverheadBytes);
}

double get_unsold_link_rate(const proto::Bid& bid) {
  return bid.link_rate() == 0 ? INFINITY : std::max(0.0, bid.sellable_link_rate() - bid.granted_link_rate());
}

void set_link_share(proto::Bid& bid, const LinkRates& rates, const std::string& host,
                    const membership::Membership& membership) {
  if (!rates.is_declared()) return;
  LinkPeers host_peers;
  LinkPeers rack_peers;
  membership.visit_rack_peers([&](const proto::ServerRecord& peer) {
    rack_peers.add_server(peer.offer());
    const uint32_t host_id = bid.server().host_id();
    if (host.empty() ? host_id != 0 && peer.server().host_id() == host_id : peer.offer().host() == host)
      host_peers.add_server(peer.offer());
  });
  bid.clear_link_rate();
  limit_to_link(bid, rates.host, host_peers);
  limit_to_link(bid, rates.rack, rack_peers);
}

}  // namespace fedpool::market
