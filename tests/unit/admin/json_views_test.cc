#include "admin/json_views.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "admin/metrics.h"

namespace fedpool::admin {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::IsSupersetOf;
using testing::Not;
using testing::UnorderedElementsAre;

std::vector<std::string> list_null_keys(const proto::PoolStatus& pool) {
  const Json document = make_json(pool);
  std::vector<std::string> keys;
  for (const auto& [key, value] : document.items()) {
    if (value.is_null()) keys.push_back(key);
  }
  return keys;
}

TEST(PoolJson, UnknownValuesAreNull) {
  proto::PoolStatus pool;
  EXPECT_THAT(list_null_keys(pool),
              IsSupersetOf({"used_bytes", "standbys", "granted", "volumes", "shard_count", "counters"}));
  EXPECT_THAT(format_metrics(ClusterStatus{.pools = {pool}}), Not(HasSubstr("_total")));
  pool.mutable_counters();
  EXPECT_THAT(list_null_keys(pool), UnorderedElementsAre("manager", "delivered", "late_requests", "used_bytes",
                                                         "min_copy_count", "move_count", "moves"));
  pool.set_manager("server-1");
  EXPECT_THAT(list_null_keys(pool), testing::ElementsAre("used_bytes"));
  pool.set_min_copy_count(1);
  EXPECT_THAT(list_null_keys(pool), IsEmpty());
}

TEST(Metrics, OnlyAConfirmedManagerProvidesCounters) {
  proto::PoolStatus pool;
  pool.mutable_counters()->set_completed_move_count(3);
  pool.mutable_slo()->set_read_count(5);
  for (const char* manager_name : {"", "server-1"}) {
    pool.set_manager(manager_name);
    const std::string text = format_metrics(ClusterStatus{.pools = {pool}});
    EXPECT_THAT(text, HasSubstr("fedpool_pool_unwritable_shards{"));
    EXPECT_THAT(text, Not(testing::ContainsRegex("# TYPE [a-z_]+ (counter|histogram)")));
  }
  pool.set_is_confirmed(true);
  const std::string manager_text = format_metrics(ClusterStatus{.pools = {pool}});
  EXPECT_THAT(manager_text, HasSubstr("fedpool_pool_moves_total{pool=\"\"} 3"));
  EXPECT_THAT(manager_text, HasSubstr("fedpool_pool_requests_total{pool=\"\",type=\"read\"} 5"));
}

TEST(ClusterJson, HeadroomIsUnknownIfSilentServersMayProvideIt) {
  ClusterStatus status;
  status.racks.emplace_back().set_down_count(1);
  EXPECT_EQ(make_json(status)["largest_rack_loss"]["absorbable"], false);
  EXPECT_THAT(format_metrics(status), HasSubstr("fedpool_largest_rack_loss_absorbable 0"));
  status.racks[0].set_unknown_count(1);
  EXPECT_TRUE(make_json(status)["largest_rack_loss"]["absorbable"].is_null());
  EXPECT_THAT(format_metrics(status), Not(HasSubstr("absorbable")));
}

TEST(ClusterJson, SumsTheUsedBytesOfTheRacks) {
  ClusterStatus status;
  for (const uint64_t used_bytes : {kMiB, 2 * kMiB}) status.racks.emplace_back().set_used_bytes(used_bytes);
  EXPECT_EQ(make_json(status)["used_bytes"], 3 * kMiB);
}

}  // namespace
}  // namespace fedpool::admin
