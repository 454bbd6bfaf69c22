#pragma once

#include <map>

#include "pool/reconciler/observations.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

struct Silence {
  Duration duration{};
  Duration grace_period{};
  bool may_be_starting = false;  // This server has just restarted, and has not heard from the other since.
};

// Returns how long to wait for a silent server before `stored_bytes` of its data are copied elsewhere.
Duration compute_grace_period(uint64_t stored_bytes, uint32_t outage_count);

std::map<ServerId, Silence> find_silent_servers(const ReplicatedState& state, const Observations& observations);

}  // namespace fedpool::pool
