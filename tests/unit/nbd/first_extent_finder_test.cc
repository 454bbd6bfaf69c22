#include "nbd/first_extent_finder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"

namespace fedpool::nbd {
namespace {

using client::AllocationExtent;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::SizeIs;

// Serves only get_allocation().
class FirstExtent : public testing::Test, public client::Volume {
 public:
  [[nodiscard]] std::string get_unique_id() const override { return "1"; }
  [[nodiscard]] uint64_t get_size_bytes() const override { return is_block_written.size() * kBlockBytes; }
  Task<Result<Buffer>> read(uint64_t, uint64_t) override { std::abort(); }
  Task<Status> write(uint64_t, Buffer, const client::RequestOrigin&) override { std::abort(); }
  Task<Status> write_zeroes(uint64_t, uint64_t, const client::RequestOrigin&) override { std::abort(); }

  Task<Result<std::vector<AllocationExtent>>> get_allocation(uint64_t offset, uint64_t length) override {
    queried_bytes += length;
    std::vector<AllocationExtent> extents;
    for (uint64_t block = offset / kBlockBytes; block < (offset + length) / kBlockBytes; ++block) {
      const bool is_zero = !is_block_written[block];
      if (extents.empty() || extents.back().is_zero != is_zero) extents.push_back({0, is_zero});
      extents.back().length += kBlockBytes;
    }
    co_return extents;
  }

 protected:
  void mark_written(uint64_t begin, uint64_t end, uint64_t step_bytes) {
    for (; begin < end; begin += step_bytes) is_block_written[begin / kBlockBytes] = true;
  }

  std::vector<AllocationExtent> walk_volume() {
    std::vector<AllocationExtent> extents;
    for (uint64_t offset = 0; offset < get_size_bytes(); offset += extents.back().length) {
      extents.push_back(simulation.run_task(finder.find_first_extent(offset, get_size_bytes() - offset)).value());
    }
    return extents;
  }

  simulation::Simulation simulation{1};
  std::vector<bool> is_block_written = std::vector<bool>(kGiB / kBlockBytes);
  uint64_t queried_bytes = 0;
  FirstExtentFinder finder{*this};
};

TEST_F(FirstExtent, WalkQueriesEachByteAtMostTwice) {
  mark_written(0, kGiB, 2 * kMiB);
  EXPECT_THAT(walk_volume(), SizeIs(1024));
  EXPECT_LE(queried_bytes, 2 * kGiB);
  is_block_written.assign(is_block_written.size(), false);
  EXPECT_THAT(walk_volume(), ElementsAre(FieldsAre(kGiB, true)));
}

TEST_F(FirstExtent, MergesSmallHolesOnlyIfTheyAreMany) {
  mark_written(0, 16 * kKiB, 8 * kKiB);
  mark_written(2 * kMiB, 3 * kMiB, 8 * kKiB);
  EXPECT_THAT(walk_volume(),
              ElementsAre(FieldsAre(4 * kKiB, false), FieldsAre(4 * kKiB, true), FieldsAre(4 * kKiB, false),
                          FieldsAre(2 * kMiB - 12 * kKiB, true), FieldsAre(kMiB - 4 * kKiB, false),
                          FieldsAre(kGiB - 3 * kMiB + 4 * kKiB, true)));
}

TEST_F(FirstExtent, ReportsAWriteToAKnownHole) {
  mark_written(0, kGiB, 2 * kMiB);
  ASSERT_TRUE(simulation.run_task(finder.find_first_extent(0, kGiB)).ok());
  is_block_written[1] = true;
  EXPECT_THAT(simulation.run_task(finder.find_first_extent(kBlockBytes, kMiB)).value(), FieldsAre(kBlockBytes, false));
}

}  // namespace
}  // namespace fedpool::nbd
