#include "client/pool_finder.h"

#include <absl/cleanup/cleanup.h>

namespace fedpool::client {

Task<Result<PoolFinder::Lookup>> PoolFinder::find_pool(std::string pool_name, std::string volume_name,
                                                       Predicate is_sufficient, Predicate is_final,
                                                       std::string identity) {
  const TimePoint deadline = gateway_.runtime.get_time() + timeout_;
  const auto status = co_await cluster_searches_.call(
      [&] { return directory_.wait_for_cluster(deadline - gateway_.runtime.get_time()); });
  FEDPOOL_CO_RETURN_IF_ERROR(*status);

  Entry& entry = entries_.try_emplace(pool_name, gateway_.runtime).first->second;
  const absl::Cleanup end_lookup = [&, position = entry.volume_names.insert(volume_name),
                                    identity_position = entry.identities.insert(identity)] {
    entry.identities.erase(identity_position);
    entry.volume_names.erase(position);
    if (entry.volume_names.empty() && !entry.pool) entries_.erase(pool_name);
  };
  Lookup lookup;
  const auto find_layout = [&]() -> Task<directory::LayoutResult> {
    const auto result = co_await entry.requests.call([&] { return request_layout(pool_name, entry); });
    FEDPOOL_CO_RETURN_IF_ERROR(result->status());
    const Answer& answer = result->value();
    lookup = answer.lookup;
    if (answer.volumes.contains(volume_name)) lookup.volume = answer.volumes.at(volume_name);
    if (answer.credential_keys.contains(identity)) lookup.credential_key = answer.credential_keys.at(identity);
    co_return answer.response;
  };
  if (is_final && (co_await find_layout()).ok() && is_final(lookup)) co_return lookup;
  const directory::LayoutResult result = co_await directory_.wait_for_current_layout(
      pool_name, timeout_, find_layout, [&] { return is_sufficient(lookup); });
  FEDPOOL_CO_RETURN_IF_ERROR(result.status());
  co_return lookup;
}

Task<Result<PoolFinder::Answer>> PoolFinder::request_layout(std::string pool_name, Entry& entry) {
  directory::LayoutQuery query;
  query.set_requires_confirmation(true);
  query.set_accepts_unverified(true);
  if (entry.pool) *query.mutable_selection() = entry.pool->select_changed_shards();
  query.mutable_selection()->mutable_volume_names()->Assign(entry.volume_names.begin(), entry.volume_names.end());
  query.mutable_selection()->mutable_credential_identities()->Assign(entry.identities.upper_bound(""),
                                                                     entry.identities.end());
  directory::LayoutResult response = co_await directory_.find_layout(pool_name, std::move(query));
  FEDPOOL_CO_RETURN_IF_ERROR(response.status());
  proto::PoolLayout layout = std::move(*response->mutable_layout());
  Answer answer{.response = *std::move(response)};
  answer.lookup.layout_revision = layout.revision();
  for (proto::VolumeLayout& volume : *layout.mutable_volumes()) answer.volumes[volume.name()].Swap(&volume);
  for (const proto::PoolCredential& credential : layout.credentials())
    answer.credential_keys[credential.identity()] = credential.key();
  layout.clear_credentials();
  if (entry.pool && entry.pool->get_layout().pool_id() == layout.pool_id()) {
    entry.pool->apply_layout(std::move(layout));
  } else {
    entry.pool =
        std::make_shared<PoolSession>(gateway_, std::move(layout), [this, pool_name](proto::LayoutSelection selection) {
          return directory_.fetch_layout(pool_name, std::move(selection), /*is_repeated=*/true);
        });
  }
  FEDPOOL_CO_RETURN_IF_ERROR(entry.pool->check_revision(answer.lookup.layout_revision));
  answer.lookup.pool = entry.pool;
  co_return answer;
}

void PoolFinder::evict_unused_pools() {
  std::erase_if(entries_, [](const auto& entry) {
    return entry.second.volume_names.empty() && entry.second.pool.use_count() == 1;
  });
}

}  // namespace fedpool::client
