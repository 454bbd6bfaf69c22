#include "pool/catalog_pages.h"

#include <algorithm>

#include "pool/state/layout_selection.h"

namespace fedpool::pool {

bool is_page_full(const proto::LayoutSelection& selection, const proto::PoolLayout& page) {
  PageBudget budget(selection);
  for (const proto::VolumeLayout& volume : page.volumes()) budget.add_record(volume);
  for (const proto::PoolCredential& credential : page.credentials()) budget.add_record(credential);
  return budget.is_spent();
}

bool select_next_page(proto::LayoutSelection& selection, proto::PoolLayout& page) {
  if (!selection.has_all_volumes() && !selection.has_all_credentials()) return false;
  erase_unselected_records(page, selection);
  if (!is_page_full(selection, page)) return false;
  if (const uint32_t max_count = selection.max_record_count(); max_count != 0) {
    const uint32_t record_count = page.volumes_size() + page.credentials_size();
    if (record_count >= max_count) return false;
    selection.set_max_record_count(max_count - record_count);
  }
  selection.set_omits_shards(true);
  std::string& after_name = *selection.mutable_after_name();
  for (const proto::VolumeLayout& volume : page.volumes()) after_name = std::max(after_name, volume.name());
  for (const proto::PoolCredential& credential : page.credentials())
    after_name = std::max(after_name, credential.identity());
  return true;
}

Task<Result<proto::PoolLayout>> fetch_catalog_page(rpc::Endpoint& endpoint, std::vector<proto::ServerRef>& servers,
                                                   uint64_t pool_id, uint64_t min_revision,
                                                   proto::LayoutSelection selection) {
  proto::GetPoolLayoutRequest request;
  request.set_pool_id(pool_id);
  request.set_accepts_unverified(true);
  *request.mutable_selection() = std::move(selection);
  for (; !servers.empty(); servers.erase(servers.begin())) {
    auto response = co_await endpoint.call(servers.front().address(), request);
    if (response.ok() && response->layout().revision() >= min_revision)
      co_return std::move(*response->mutable_layout());
  }
  co_return absl::UnavailableError("no voter with the current catalog answers");
}

Task<Status> visit_catalog_pages(rpc::Endpoint& endpoint, LayoutFetcher fetch_layout, proto::LayoutSelection selection,
                                 PageVisitor visit_page) {
  if (selection.has_all_volumes() || selection.has_all_credentials()) selection.set_max_page_bytes(kCatalogPageBytes);
  Result<proto::PoolLayout> page = co_await fetch_layout(selection);
  FEDPOOL_CO_RETURN_IF_ERROR(page.status());
  const uint64_t pool_id = page->pool_id();
  const uint64_t revision = page->revision();
  std::vector<proto::ServerRef> voters(page->voters().begin(), page->voters().end());
  while (true) {
    const bool has_next_page = select_next_page(selection, *page);
    visit_page(*page);
    if (!has_next_page) co_return absl::OkStatus();
    page = co_await fetch_catalog_page(endpoint, voters, pool_id, revision, selection);
    if (page.ok()) continue;
    // Without a voter, each lookup takes seconds.
    selection.clear_max_page_bytes();
    page = co_await fetch_layout(selection);
    FEDPOOL_CO_RETURN_IF_ERROR(page.status());
    if (page->pool_id() != pool_id || page->revision() < revision)
      co_return absl::UnavailableError("the pool or its reachable servers have changed during the listing");
  }
}

Task<Result<proto::PoolLayout>> merge_catalog_pages(rpc::Endpoint& endpoint, LayoutFetcher fetch_layout,
                                                    proto::LayoutSelection selection) {
  std::optional<proto::PoolLayout> layout;
  const auto merge_page = [&](proto::PoolLayout& page) {
    if (!layout) return layout.emplace().Swap(&page);
    for (proto::VolumeLayout& volume : *page.mutable_volumes()) layout->add_volumes()->Swap(&volume);
    for (proto::PoolCredential& credential : *page.mutable_credentials()) layout->add_credentials()->Swap(&credential);
  };
  FEDPOOL_CO_RETURN_IF_ERROR(
      co_await visit_catalog_pages(endpoint, std::move(fetch_layout), std::move(selection), merge_page));
  co_return *std::move(layout);
}

}  // namespace fedpool::pool
