#include "pool/state/writer_commands.h"

#include <gtest/gtest.h>

namespace fedpool::pool {
namespace {

TEST(ReleaseVolume, IgnoresALateCopyOfEachRequest) {
  proto::PoolSnapshot snapshot;
  proto::VolumeLayout& volume = *snapshot.add_volumes();
  volume.set_volume_id(1);
  volume.set_name("disk");
  volume.mutable_exclusive();
  ReplicatedState state(snapshot);
  // Returns whether the gateway is released afterwards.
  const auto run_request = [&](uint64_t request_id, bool is_cancelled) {
    proto::ReleaseVolumeRequest request;
    request.set_name("disk");
    request.set_gateway_name("host-7");
    request.set_is_cancelled(is_cancelled);
    request.set_request_id(request_id);
    proto::PoolCommand command = make_command(state, request).value();
    command.set_base_revision(state.get_snapshot().revision());
    EXPECT_TRUE(state.apply_command(command).ok());
    return !state.find_volume("disk")->exclusive().released_gateways().empty();
  };
  EXPECT_FALSE(run_request(1, /*is_cancelled=*/true));
  EXPECT_TRUE(run_request(2, /*is_cancelled=*/false));
  EXPECT_TRUE(run_request(1, /*is_cancelled=*/true));
  EXPECT_FALSE(run_request(3, /*is_cancelled=*/true));
  EXPECT_FALSE(run_request(2, /*is_cancelled=*/false));
}

}  // namespace
}  // namespace fedpool::pool
