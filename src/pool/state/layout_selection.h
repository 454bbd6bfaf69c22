#pragma once

// Applies a proto::LayoutSelection.

#include "pool/state.pb.h"

namespace fedpool::pool {

const proto::LayoutSelection& get_full_selection();

void add_selected_volumes(proto::PoolLayout& layout,
                          const google::protobuf::RepeatedPtrField<proto::VolumeLayout>& volumes,
                          const proto::LayoutSelection& selection);

// Whether `snapshot` shows that the sender of `selection` has `config` or a newer one.
bool is_config_known(const proto::ShardConfig& config, const proto::PoolSnapshot& snapshot,
                     const proto::LayoutSelection& selection);

}  // namespace fedpool::pool
