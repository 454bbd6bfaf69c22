// Administrative requests that arrive late or twice, after their name has passed to a successor.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "admin/manager_attempt.h"
#include "runtime/parallel.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;

class LateRequest : public testing::Test {
 protected:
  // Each call is one attempt of the admin client, whose reply may be lost.
  template <typename Request>
  Status send_attempt(Request& request) {
    request.set_pool_id(to_number(pool_id_));
    const Address address = cluster_.find_manager(pool_id_)->get_options().listen_address;
    return cluster_
        .run_task(admin::attempt_manager_call(cluster_.get_admin_process(), cluster_.get_admin_endpoint(), address,
                                              request, 10s))
        .status();
  }

  // More than the manager remembers.
  void send_other_requests() {
    for (int index = 0; index < 70; ++index) {
      ASSERT_OK(cluster_.run_task(admin_.create_volume("db", fmt::format("other-{}", index), kBlockBytes)));
    }
  }

  uint64_t get_volume_bytes() { return cluster_.run_task(admin_.get_volume("db", "disk")).value().size_bytes; }

  LoadedCluster cluster_;
  PoolId pool_id_ = cluster_.create_pool({.volume_bytes = kMiB});
  admin::AdminClient& admin_ = cluster_.get_admin();
};

TEST_F(LateRequest, DeletionSparesALaterVolume) {
  proto::DeleteVolumeRequest request;
  request.set_name("disk");
  request.set_request_id(1);
  ASSERT_OK(send_attempt(request));
  ASSERT_OK(cluster_.run_task(admin_.create_volume("db", "disk", kMiB)));
  EXPECT_OK(send_attempt(request));
  send_other_requests();
  EXPECT_THAT(send_attempt(request), has_error(StatusCode::kNotFound));
  EXPECT_EQ(get_volume_bytes(), kMiB);
}

TEST_F(LateRequest, ResizeSparesALaterVolume) {
  proto::ResizeVolumeRequest request;
  request.set_name("disk");
  request.set_size_bytes(2 * kMiB);
  ASSERT_OK(send_attempt(request));
  ASSERT_OK(cluster_.run_task(admin_.delete_volume("db", "disk")));
  ASSERT_OK(cluster_.run_task(admin_.create_volume("db", "disk", kMiB)));
  EXPECT_THAT(send_attempt(request), has_error(StatusCode::kNotFound));
  EXPECT_EQ(get_volume_bytes(), kMiB);
}

TEST_F(LateRequest, RevocationSparesALaterCredential) {
  proto::RevokeCredentialRequest request;
  request.set_identity(cluster_.run_task(admin_.issue_credential("db", "host")).value().identity());
  ASSERT_OK(send_attempt(request));
  ASSERT_OK(cluster_.run_task(admin_.issue_credential("db", "host")));
  EXPECT_THAT(send_attempt(request), has_error(StatusCode::kNotFound));
  EXPECT_THAT(cluster_.run_task(admin_.list_credentials("db")).value(), testing::ElementsAre("host"));
}

TEST_F(LateRequest, TargetChangeTakesEffectOnce) {
  proto::SetPoolTargetRequest request;
  request.set_copies(2);
  request.set_request_id(1);
  ASSERT_OK(send_attempt(request));
  ASSERT_OK(set_target(cluster_, {}));
  EXPECT_OK(send_attempt(request));
  send_other_requests();
  EXPECT_THAT(send_attempt(request), has_error(StatusCode::kAborted));
  EXPECT_EQ(cluster_.get_pool_status(pool_id_).target().copies(), 3);
}

TEST_F(LateRequest, ConcurrentTargetChangesAllTakeEffect) {
  std::vector<admin::TargetChange> changes(3);
  changes[0].set_iops(500);
  changes[1].set_p99_us(20'000);
  changes[2].set_write_percent(10);
  cluster_.run_task(run_in_parallel(cluster_.get_admin_process(), 3, 3, [&](size_t index) -> Task<> {
    const Result<proto::PoolTarget> target = co_await admin_.set_pool_target("db", changes[index]);
    EXPECT_OK(target);
  }));
  const proto::PoolTarget target = cluster_.get_pool_status(pool_id_).target();
  EXPECT_EQ(std::tuple(target.iops(), target.p99_us(), target.write_percent()), std::tuple(500, 20'000, 10));
}

}  // namespace
}  // namespace fedpool::simulation
