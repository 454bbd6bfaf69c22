#include "cli/storage_identity.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>
#include <thread>

namespace fedpool::cli {
namespace {

using Path = std::filesystem::path;

class StorageIdentity : public testing::Test {
 protected:
  void SetUp() override { write_file("original/device", "data"); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  void write_file(const Path& path, std::string_view contents) const {
    std::filesystem::create_directories(directory_ / path.parent_path());
    std::ofstream(directory_ / path) << contents;
  }

  [[nodiscard]] uint32_t compute_checksum(const Path& data_directory) const {
    return compute_storage_checksum(directory_ / data_directory / "device", directory_ / "sysfs");
  }

  Path directory_ = Path(testing::TempDir()) / fmt::format("storage-identity-{}", getpid());
};

TEST_F(StorageIdentity, FollowsTheDataDirectory) {
  const uint32_t checksum = compute_checksum("original");
  if (checksum == 0) GTEST_SKIP() << directory_ << " has no birth time";
  std::this_thread::sleep_for(std::chrono::milliseconds(20));  // Birth times advance with the kernel's tick.
  std::filesystem::copy(directory_ / "original", directory_ / "copy");
  EXPECT_NE(compute_checksum("copy"), checksum);
  std::filesystem::rename(directory_ / "copy/device", directory_ / "original/device");
  std::filesystem::rename(directory_ / "original", directory_ / "renamed");
  EXPECT_EQ(compute_checksum("renamed"), checksum);
  EXPECT_EQ(compute_checksum("missing"), 0);
}

TEST_F(StorageIdentity, FollowsTheDiskOfAPartitionButNotItsName) {
  struct stat status{};
  ASSERT_EQ(stat(directory_.c_str(), &status), 0);
  const Path link_path = directory_ / "sysfs" / fmt::format("{}:{}", major(status.st_dev), minor(status.st_dev));
  const auto compute_checksum_on = [&](const Path& disk_name, std::string_view wwid) {
    write_file("sysfs" / disk_name / "device/wwid", wwid);
    write_file("sysfs" / disk_name / "first/partition", "1");
    std::filesystem::remove(link_path);
    std::filesystem::create_directory_symlink(disk_name / "first", link_path);
    return compute_checksum("original");
  };
  const uint32_t checksum = compute_checksum_on("sda", "naa.1\n");
  EXPECT_EQ(compute_checksum_on("sdb", "naa.1\n"), checksum);
  EXPECT_NE(compute_checksum_on("sda", "naa.2\n"), checksum);
}

}  // namespace
}  // namespace fedpool::cli
