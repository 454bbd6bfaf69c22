#pragma once

#include "cli/session.h"

namespace fedpool::cli {

// Keeps the known servers of a gateway current, even while no volume is attached, and stores them in the file
// --peer-cache. Uses the stored ones while no join address belongs to a cluster. Logs why the cluster is unreachable.
Task<> follow_cluster_servers(Session session);

}  // namespace fedpool::cli
