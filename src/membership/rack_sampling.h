#pragma once

#include <set>
#include <string>
#include <vector>

#include "membership/membership.h"

namespace fedpool::membership {

// Draws about `count` candidates uniformly from `racks`. Where the local view holds too few servers of a rack, one of
// them is asked for the others; if it does not answer, the local ones are returned.
Task<std::vector<proto::ServerRecord>> fetch_candidates(Runtime& runtime, rpc::Endpoint& endpoint,
                                                        Membership& membership, std::set<std::string> racks,
                                                        size_t count);

}  // namespace fedpool::membership
