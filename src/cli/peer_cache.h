#pragma once

#include <filesystem>

#include "cli/session.h"

namespace fedpool::cli {

// Each candidate is an environment variable and a subdirectory of its value. Returns the first whose variable is set.
std::optional<std::filesystem::path> find_directory(
    std::initializer_list<std::pair<const char*, const char*>> candidates);
// Identifies the set of join addresses in the name of a file.
std::string make_join_digest(const Arguments& arguments);

// Keeps the known servers of a gateway current, even while no volume is attached, and stores them in the file
// --peer-cache. Uses the stored ones while no join address belongs to a cluster. Logs why the cluster is unreachable.
Task<> follow_cluster_servers(Session session);

}  // namespace fedpool::cli
