#pragma once

// Applies a proto::LayoutSelection.

#include <absl/container/flat_hash_map.h>

#include <set>
#include <string>

#include "base/ids.h"
#include "pool/state.pb.h"

namespace fedpool::pool {

using VolumeNameIndex = absl::flat_hash_map<std::string, VolumeId>;

const proto::LayoutSelection& get_full_selection();

// Returns the volumes that `selection` has by name.
std::set<VolumeId> select_volume_ids(const VolumeNameIndex& name_index, const proto::LayoutSelection& selection);

// Returns the identities of the credentials that `selection` names, unless it has all.
std::set<std::string_view> select_identities(const proto::LayoutSelection& selection);

void add_selected_credentials(proto::PoolLayout& layout,
                              const google::protobuf::RepeatedPtrField<proto::PoolCredential>& credentials,
                              const proto::LayoutSelection& selection);
void add_selected_volumes(proto::PoolLayout& layout,
                          const google::protobuf::RepeatedPtrField<proto::VolumeLayout>& volumes,
                          const proto::LayoutSelection& selection);

// Whether `snapshot` shows that the sender of `selection` has `config` or a newer one.
bool is_config_known(const proto::ShardConfig& config, const proto::PoolSnapshot& snapshot,
                     const proto::LayoutSelection& selection);

}  // namespace fedpool::pool
