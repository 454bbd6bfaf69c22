#include "runtime/linux/shared_memory.h"

#include <fmt/core.h>

#include <filesystem>
#include <random>

#include "simulation/runtime/status_matchers.h"

namespace fedpool {
namespace {

TEST(SharedMemory, IsExclusiveAndOutlivesItsMapping) {
  const uint64_t key = std::random_device()();
  Result<HostMemoryPtr> memory = map_shared_memory(key);
  ASSERT_OK(memory);
  EXPECT_EQ(**memory, HostMemory());
  (*memory)->back() = 7;
  EXPECT_FALSE(map_shared_memory(key).ok());
  memory->reset();
  memory = map_shared_memory(key);
  ASSERT_OK(memory);
  EXPECT_EQ((*memory)->back(), 7);
  for (const auto& entry : std::filesystem::directory_iterator("/dev/shm")) {
    if (entry.path().filename().string().starts_with(fmt::format("fedpool-{:016x}-", key)))
      std::filesystem::remove(entry);
  }
}

}  // namespace
}  // namespace fedpool
