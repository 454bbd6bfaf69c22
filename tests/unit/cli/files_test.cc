#include "cli/files.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <future>

namespace fedpool::cli {
namespace {

// The gateways of one host share their peer cache.
TEST(ReplaceFile, ConcurrentWritersAllSucceed) {
  const std::filesystem::path path = testing::TempDir() + "replace-file-" + std::to_string(getpid());
  const auto count_failures = [&](const std::string& contents) {
    int failure_count = 0;
    for (int round = 0; round < 100; ++round) failure_count += replace_file(path, contents).ok() ? 0 : 1;
    return failure_count;
  };
  std::future<int> other_failure_count = std::async(std::launch::async, count_failures, "long contents");
  EXPECT_EQ(count_failures("short"), 0);
  EXPECT_EQ(other_failure_count.get(), 0);
  const std::string contents = read_small_file(path).value_or("");
  EXPECT_TRUE(contents == "short" || contents == "long contents") << contents;
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace fedpool::cli
