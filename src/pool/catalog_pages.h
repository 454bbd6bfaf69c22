#pragma once

// Fetches the volumes or the credentials of a pool in pages, so that no step of a server grows with the catalog.

#include <functional>

#include "pool/pool.pb.h"
#include "rpc/endpoint.h"

namespace fedpool::pool {

using LayoutFetcher = std::function<Task<Result<proto::PoolLayout>>(proto::LayoutSelection)>;
using PageVisitor = std::function<void(proto::PoolLayout& page)>;

// Calls `visit_page` with each page of the records that `selection` selects. Only the first page has shards. It is from
// `fetch_layout`, and no later one is older, so each record that exists throughout the call appears once.
// `selection` may have all volumes or all credentials, but not both.
Task<Status> visit_catalog_pages(rpc::Endpoint& endpoint, LayoutFetcher fetch_layout, proto::LayoutSelection selection,
                                 PageVisitor visit_page);

// Returns the first page, with the records of all.
Task<Result<proto::PoolLayout>> merge_catalog_pages(rpc::Endpoint& endpoint, LayoutFetcher fetch_layout,
                                                    proto::LayoutSelection selection);

// Asks `servers` in order for their own layout, until one has at least `min_revision`. Erases those before it.
Task<Result<proto::PoolLayout>> fetch_catalog_page(rpc::Endpoint& endpoint, std::vector<proto::ServerRef>& servers,
                                                   uint64_t pool_id, uint64_t min_revision,
                                                   proto::LayoutSelection selection);

// Whether the records of `page` reach a limit of `selection`, so that it may lack others.
bool is_page_full(const proto::LayoutSelection& selection, const proto::PoolLayout& page);

// Makes `selection`, for which `page` was the answer, select the next page. Returns false if there is none.
bool select_next_page(proto::LayoutSelection& selection, proto::PoolLayout& page);

}  // namespace fedpool::pool
