#pragma once

#include "membership/fleet_view.h"
#include "membership/membership.h"

// The read-only queries of Membership, which documents them.

namespace fedpool::membership {

std::vector<proto::ServerRecord> draw_candidates(const FleetView& view, const CandidateQuery& query, Random& random);
std::vector<proto::RackSummary> summarize_racks(const FleetView& view);

// All four report a server of a silent rack as DOWN.
std::vector<proto::ServerRecord> list_newest_identities(const FleetView& view);
// With a name, it also returns the identities that a later disk has replaced, as DOWN.
std::vector<proto::ServerRecord> find_identities(const FleetView& view, std::string_view name_or_id);
std::optional<proto::ServerRecord> look_up_server(const FleetView& view, ServerId server_id);
std::optional<proto::ServerRecord> look_up_server(const FleetView& view, std::string_view name);

// Returns up to 32 addresses in random order, those of live servers first.
std::vector<Address> draw_addresses(const Rack& rack, size_t max_count, Random& random);

}  // namespace fedpool::membership
