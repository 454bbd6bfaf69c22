#include "pool/state/layout_selection.h"

#include <set>
#include <utility>

namespace fedpool::pool {

const proto::LayoutSelection& get_full_selection() {
  static const proto::LayoutSelection selection = [] {
    proto::LayoutSelection full;
    full.set_has_all_volumes(true);
    full.set_has_all_credentials(true);
    return full;
  }();
  return selection;
}

std::set<VolumeId> select_volume_ids(const VolumeNameIndex& name_index, const proto::LayoutSelection& selection) {
  std::set<VolumeId> volume_ids;
  for (const std::string& name : selection.volume_names()) {
    if (const auto entry = name_index.find(name); entry != name_index.end()) volume_ids.insert(entry->second);
  }
  return volume_ids;
}

std::set<std::string_view> select_identities(const proto::LayoutSelection& selection) {
  if (selection.has_all_credentials()) return {};
  return {selection.credential_identities().begin(), selection.credential_identities().end()};
}

void add_selected_credentials(proto::PoolLayout& layout,
                              const google::protobuf::RepeatedPtrField<proto::PoolCredential>& credentials,
                              const proto::LayoutSelection& selection) {
  if (selection.has_all_credentials()) *layout.mutable_credentials() = credentials;
  const std::set<std::string_view> identities = select_identities(selection);
  if (identities.empty()) return;
  for (const proto::PoolCredential& credential : credentials) {
    if (identities.contains(credential.identity())) *layout.add_credentials() = credential;
  }
}

void add_selected_volumes(proto::PoolLayout& layout,
                          const google::protobuf::RepeatedPtrField<proto::VolumeLayout>& volumes,
                          const proto::LayoutSelection& selection) {
  if (!selection.has_all_volumes() && selection.volume_names().empty()) return;
  const std::set<std::string_view> names(selection.volume_names().begin(), selection.volume_names().end());
  for (const proto::VolumeLayout& volume : volumes) {
    if (selection.has_all_volumes() || names.contains(volume.name())) *layout.add_volumes() = volume;
  }
}

bool is_config_known(const proto::ShardConfig& config, const proto::PoolSnapshot& snapshot,
                     const proto::LayoutSelection& selection) {
  if (selection.base_pool_id() != config.pool_id() ||
      std::cmp_greater_equal(config.shard_index(), snapshot.shards_size()))
    return false;
  const proto::ShardRecord& shard = snapshot.shards(static_cast<int>(config.shard_index()));
  return config.number() <= shard.config().number() && shard.config_revision() <= selection.base_revision();
}

}  // namespace fedpool::pool
