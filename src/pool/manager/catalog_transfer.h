#pragma once

#include <optional>

#include "pool/member.pb.h"
#include "pool/state/replicated_state.h"

namespace fedpool::pool {

// How much of a catalog a member has received. See proto::CatalogPage.
struct CatalogTransfer {
  uint64_t transfer_id = 0;
  uint32_t page_count = 0;
  uint64_t revision = 0;  // Of the pool, at the last page.
  CatalogKey last_key;    // The pages have had every record up to this one.
};

// Adds the present state of the records `keys` to `catalog`, or else to the deletions of `request`.
void add_catalog_changes(const ReplicatedState& state, const std::set<CatalogKey>& keys, proto::PoolLayout& catalog,
                         proto::UpdateMemberRequest& request);

// Sets request.catalog_page, and advances `transfer`. Starts over if the changes since the last page are unknown.
void add_catalog_page(const ReplicatedState& state, CatalogTransfer& transfer, proto::UpdateMemberRequest& request);

}  // namespace fedpool::pool
