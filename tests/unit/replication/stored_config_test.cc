#include "replication/stored_config.h"

#include <gtest/gtest.h>

#include "unit/replication/test_configs.h"

namespace fedpool::replication {
namespace {

using proto::ShardMember;

proto::ShardConfig make_config_with_former_destination() {
  return cancel_move(begin_move(make_config(3, 0), make_members(1, 3)));
}

TEST(StoredConfig, LeavesAPresentConfigUnchanged) {
  proto::ShardConfig config = make_config_with_former_destination();
  config.set_has_dropped_member(true);
  const std::string expected_bytes = config.SerializeAsString();
  convert_stored_config(config);
  EXPECT_EQ(config.SerializeAsString(), expected_bytes);
}

TEST(StoredConfig, FormerDestinationThatAcceptedWritesBecomesAFormerStandby) {
  for (const bool knows_former_role : {false, true}) {
    proto::ShardConfig expected = make_config_with_former_destination();
    proto::ShardConfig config = expected;
    config.mutable_replicas(0)->set_legacy_knows_former_role(true);
    config.mutable_standbys(0)->set_former_role(ShardMember::LEGACY_DESTINATION);
    config.mutable_standbys(0)->set_legacy_knows_former_role(knows_former_role);
    convert_stored_config(config);
    if (!knows_former_role) expected.mutable_standbys(0)->set_former_role(ShardMember::STANDBY);
    EXPECT_EQ(config.SerializeAsString(), expected.SerializeAsString());
  }
}

TEST(StoredConfig, KeepsADroppedMemberUnlessTheHistoryWasMarkedAsFull) {
  for (const bool is_full : {false, true}) {
    proto::ShardConfig config = make_config_with_former_destination();
    config.set_has_dropped_member(true);
    config.set_legacy_full_history_number(config.number() - (is_full ? 0 : 1));
    convert_stored_config(config);
    EXPECT_EQ(config.has_dropped_member(), !is_full);
    EXPECT_EQ(config.legacy_full_history_number(), 0);
  }
}

}  // namespace
}  // namespace fedpool::replication
