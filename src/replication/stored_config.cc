#include "replication/stored_config.h"

namespace fedpool::replication {

void convert_stored_config(proto::ShardConfig& config) {
  // Such a config omits no member. The flag only made members of 0.3.0, which ignored cancelled_moves, assume so.
  if (config.legacy_full_history_number() == config.number()) config.clear_has_dropped_member();
  config.clear_legacy_full_history_number();
  for (auto* members : {config.mutable_replicas(), config.mutable_next_replicas(), config.mutable_standbys()}) {
    for (proto::ShardMember& member : *members) {
      // A former destination that ran 0.3.0 has accepted writes like a standby.
      if (member.former_role() == proto::ShardMember::LEGACY_DESTINATION) {
        member.set_former_role(member.legacy_knows_former_role() ? proto::ShardMember::DESTINATION
                                                                 : proto::ShardMember::STANDBY);
      }
      member.clear_legacy_knows_former_role();
    }
  }
}

}  // namespace fedpool::replication
