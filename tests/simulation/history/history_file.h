#pragma once

#include <istream>
#include <map>

#include "simulation/history/linearizability.h"

namespace fedpool::simulation {

using HistoryByVolume = std::map<std::string, std::vector<HistoryOperation>>;

// Appends the operations of a JSON Lines history, as described in docs/internals/testing.md. An error names its line.
Status read_history(std::istream& input, HistoryByVolume& histories);

}  // namespace fedpool::simulation
