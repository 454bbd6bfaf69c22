#include "client/volume/rollback_gate.h"

#include <gtest/gtest.h>

namespace fedpool::client {
namespace {

proto::VolumeRollback make_finished_rollback(uint64_t rollback_id) {
  proto::VolumeRollback rollback;
  rollback.set_rollback_id(rollback_id);
  rollback.set_state(proto::VolumeRollback::FINISHED);
  return rollback;
}

TEST(RollbackGate, ChecksAResumedClientAfterAnOutdatedRecord) {
  RollbackGate gate;
  gate.set_attached(true);
  EXPECT_TRUE(gate.resume_client(7).ok());
  gate.record_rollback(make_finished_rollback(7));
  EXPECT_TRUE(gate.check_request(0).ok());
  gate.record_rollback(make_finished_rollback(9));
  EXPECT_TRUE(absl::IsPermissionDenied(gate.check_request(0)));
}

TEST(RollbackGate, ServesANewClientAfterItRefusesAResumedOne) {
  RollbackGate gate;
  gate.set_attached(true);
  gate.record_rollback(make_finished_rollback(7));
  EXPECT_TRUE(absl::IsPermissionDenied(gate.resume_client(0)));
  EXPECT_EQ(gate.get_served_rollback_id(), std::nullopt);
  EXPECT_TRUE(gate.check_request(0).ok());
  gate.record_success();
  EXPECT_EQ(gate.get_served_rollback_id(), 7U);
}

}  // namespace
}  // namespace fedpool::client
