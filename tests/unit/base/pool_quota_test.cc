#include "base/pool_quota.h"

#include <gtest/gtest.h>

#include <vector>

namespace fedpool {
namespace {

std::vector<PoolQuota::Charge> charge_until_refused(const PoolQuota& quota, const std::string& pool_key) {
  std::vector<PoolQuota::Charge> charges;
  while (PoolQuota::Charge charge = quota.try_charge(pool_key, 1)) charges.push_back(std::move(charge));
  return charges;
}

TEST(PoolQuota, PoolLeavesAsMuchFreeAsItHolds) {
  const PoolQuota quota(100);
  std::vector<PoolQuota::Charge> first = charge_until_refused(quota, "a");
  std::vector<PoolQuota::Charge> second = charge_until_refused(quota, "b");
  EXPECT_EQ(first.size(), 50);
  EXPECT_EQ(second.size(), 25);
  EXPECT_EQ(quota.try_charge("a", 1), nullptr);
  EXPECT_NE(quota.try_charge("c", 12), nullptr);
  EXPECT_EQ(quota.try_charge("c", UINT64_MAX), nullptr);
  first.clear();
  second.clear();
  EXPECT_EQ(charge_until_refused(quota, "b").size(), 50);
}

}  // namespace
}  // namespace fedpool
