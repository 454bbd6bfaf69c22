#include "base/memory_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "base/buffer.h"
#include "base/huge_page_pool.h"
#include "base/random.h"

namespace fedpool {
namespace {

TEST(HugePagePool, FreesOnlyItsOwnBlocks) {
  void* block = allocate_from_huge_pages(kMiB);
  std::vector<char> other(kMiB, 'x');
  EXPECT_FALSE(try_free_to_huge_pages(other.data(), other.size()));
  EXPECT_EQ(std::ranges::count(other, 'x'), kMiB);
  EXPECT_TRUE(try_free_to_huge_pages(block, kMiB));
}

TEST(MemoryCache, ReleaseKeepsTheContentsOfLiveHugePageBlocks) {
  std::thread([] {
    enable_huge_pages();
    Random random(1);
    std::vector<Buffer> buffers(64);
    for (int step = 0; step < 1000; ++step) {
      const size_t index = random.draw_below(buffers.size());
      Buffer& buffer = buffers[index];
      ASSERT_EQ(std::ranges::count(buffer, index + 1), buffer.size());
      buffer = Buffer::allocate(random.draw_below(step % 50 == 0 ? 3 * kMiB : 300 * kKiB));
      std::ranges::fill(buffer, index + 1);
      if (step % 200 == 0) release_memory_cache();
    }
    buffers.clear();
    release_memory_cache();
  }).join();
}

}  // namespace
}  // namespace fedpool
