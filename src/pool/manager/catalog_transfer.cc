#include "pool/manager/catalog_transfer.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace fedpool::pool {

void add_catalog_changes(const ReplicatedState& state, const std::set<CatalogKey>& keys, proto::PoolLayout& catalog,
                         proto::UpdateMemberRequest& request) {
  for (const CatalogKey& key : keys) {
    if (const auto* identity = std::get_if<std::string>(&key)) {
      if (const proto::PoolCredential* credential = state.find_credential(*identity)) {
        *catalog.add_credentials() = *credential;
      } else {
        request.add_revoked_identities(*identity);
      }
    } else if (const proto::VolumeLayout* volume = state.find_volume(std::get<VolumeId>(key))) {
      *catalog.add_volumes() = *volume;
    } else {
      request.add_deleted_volume_ids(to_number(std::get<VolumeId>(key)));
    }
  }
}

void add_catalog_page(const ReplicatedState& state, CatalogTransfer& transfer, proto::UpdateMemberRequest& request) {
  FEDPOOL_COVER("pool.catalog_page");
  proto::CatalogPage& page = *request.mutable_catalog_page();
  proto::PoolLayout& catalog = *page.mutable_catalog() = state.make_catalog({});
  if (const auto changed_keys = state.list_catalog_changes(transfer.revision)) {
    add_catalog_changes(state, *changed_keys, catalog, request);
  } else {
    transfer = {.transfer_id = transfer.transfer_id + 1};
  }
  page.set_transfer_id(transfer.transfer_id);
  page.set_index(transfer.page_count++);
  transfer.revision = state.get_snapshot().revision();

  proto::LayoutSelection limits;
  limits.set_max_page_bytes(kCatalogPageBytes);
  PageBudget budget(limits);
  const auto& volumes = state.get_snapshot().volumes();
  auto volume = std::ranges::upper_bound(volumes, transfer.last_key, {}, [](const proto::VolumeLayout& other) {
    return CatalogKey(VolumeId{other.volume_id()});
  });
  for (; volume != volumes.end() && !budget.is_spent(); ++volume) {
    budget.add_bytes((*page.add_encoded_volumes() = volume->SerializeAsString()).size());
    transfer.last_key = VolumeId{volume->volume_id()};
  }
  const auto& credentials = state.get_snapshot().credentials();
  auto credential =
      std::ranges::upper_bound(credentials, transfer.last_key, {},
                               [](const proto::PoolCredential& other) { return CatalogKey(other.identity()); });
  for (; credential != credentials.end() && !budget.is_spent(); ++credential) {
    budget.add_record(*catalog.add_credentials() = *credential);
    transfer.last_key = credential->identity();
  }
  page.set_is_last(volume == volumes.end() && credential == credentials.end());
}

}  // namespace fedpool::pool
