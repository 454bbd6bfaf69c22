#include "pool/state/layout_selection.h"

#include <algorithm>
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

bool is_paged(const proto::LayoutSelection& selection) {
  return !selection.after_name().empty() || selection.max_record_count() != 0 || selection.max_page_bytes() != 0;
}

std::set<std::string_view> select_identities(const proto::LayoutSelection& selection) {
  if (selection.has_all_credentials()) return {};
  return {selection.credential_identities().begin(), selection.credential_identities().end()};
}

void erase_unselected_records(proto::PoolLayout& layout, const proto::LayoutSelection& selection) {
  const auto erase_records = [&](auto& records, bool has_all, const auto& names) {
    const std::set<std::string_view> selected(names.begin(), names.end());
    const auto is_unselected = [&](const auto& record) {
      return has_all ? get_record_name(record) <= selection.after_name() : !selected.contains(get_record_name(record));
    };
    records.erase(std::remove_if(records.begin(), records.end(), is_unselected), records.end());
  };
  erase_records(*layout.mutable_volumes(), selection.has_all_volumes(), selection.volume_names());
  erase_records(*layout.mutable_credentials(), selection.has_all_credentials(), selection.credential_identities());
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
