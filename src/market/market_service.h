#pragma once

#include <vector>

#include "base/random.h"
#include "market/ledger.h"
#include "rpc/endpoint.h"

namespace fedpool::market {

// Serves the methods of market.proto from `ledger` until the result is destroyed.
[[nodiscard]] std::vector<rpc::Registration> serve_market(rpc::Endpoint& endpoint, Random& random, Ledger& ledger);

}  // namespace fedpool::market
