#pragma once

namespace fedpool {

// Returns the fraction of the host's processors for which a thread runs or waits at this instant, or 0 if unknown.
double read_host_load();

}  // namespace fedpool
