#include "base/memory_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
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

// Returns the flags of the mapping that contains `memory`; see proc_pid_smaps(5).
std::string get_mapping_flags(const void* memory) {
  std::ifstream mappings("/proc/self/smaps");
  bool is_match = false;
  for (std::string line; std::getline(mappings, line);) {
    void* start = nullptr;
    void* end = nullptr;
    if (std::sscanf(line.c_str(), "%p-%p ", &start, &end) == 2) is_match = memory >= start && memory < end;
    if (is_match && line.starts_with("VmFlags:")) return line;
  }
  return "";
}

TEST(HugePageHeap, HoldsTheNextAllocations) {
  if (__has_feature(address_sanitizer) || !std::filesystem::exists("/sys/kernel/mm/transparent_hugepage")) GTEST_SKIP();
  const auto count_blocks_in_huge_pages = [] {
    reserve_huge_page_heap();
    const std::vector<std::string> blocks(100, std::string(32 * kKiB, 'x'));
    return std::ranges::count_if(blocks, [](const std::string& block) {
      return get_mapping_flags(block.data()).find(" hg") != std::string::npos;
    });
  };
  // The heap of a new process has no large free blocks.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(std::_Exit(count_blocks_in_huge_pages() >= 90 ? 0 : 1), testing::ExitedWithCode(0), "");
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
