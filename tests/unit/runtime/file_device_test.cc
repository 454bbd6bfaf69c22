#include <sys/syscall.h>

#include "runtime/linux_runtime.h"
#include "runtime/parallel.h"
#include "runtime/prezeroing_device.h"
#include "runtime/timeout.h"
#include "simulation/runtime/status_matchers.h"
#include "unit/runtime/stream_recorder.h"
#include "unit/runtime/temporary_directory.h"

namespace {
std::vector<int> sync_errors;  // The values of errno with which the next calls of fdatasync() fail, the last first.
}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) {
  if (sync_errors.empty()) return static_cast<int>(syscall(SYS_fdatasync, descriptor));
  errno = sync_errors.back();
  sync_errors.pop_back();
  return -1;
}

namespace fedpool {
namespace {

using absl::StatusCode;
using simulation::has_error;

constexpr size_t kBlockCount = 1024;

// The parameter is the parent directory of the file.
struct FileDeviceTest : testing::TestWithParam<const char*> {
  TemporaryDirectory directory{GetParam()};
  FileDeviceOptions options{directory.get_path("device"), kBlockCount* kBlockBytes};
  std::unique_ptr<LinuxRuntime> runtime = *LinuxRuntime::create();
  std::unique_ptr<Device> device = runtime->open_device(options).value();
};

TEST_P(FileDeviceTest, ConcurrentWritesSurviveReopening) {
  runtime->run(run_in_parallel(*runtime, kBlockCount, kBlockCount, [&](size_t index) -> Task<> {
    const auto durability = index % 16 == 0 ? Device::Durability::kOnCompletion : Device::Durability::kAfterSync;
    EXPECT_OK(co_await device->write(index * kBlockBytes, make_random_buffer(kBlockBytes, index), durability));
  }));
  ASSERT_OK(runtime->run(device->sync()));
  device.reset();

  device = runtime->open_device({options.path, 2 * options.size_bytes}).value();
  EXPECT_EQ(device->get_size_bytes(), options.size_bytes);
  EXPECT_EQ(std::filesystem::file_size(options.path), options.size_bytes);
  runtime->run(run_in_parallel(*runtime, kBlockCount, kBlockCount, [&](size_t index) -> Task<> {
    const Result<Buffer> block = co_await device->read(index * kBlockBytes, kBlockBytes);
    EXPECT_TRUE(std::ranges::equal(block.value(), make_random_buffer(kBlockBytes, index)));
  }));
}

TEST_P(FileDeviceTest, SmallWritesAfterReopeningKeepLaterData) {
  const auto write_block = [&](uint64_t offset) {
    return runtime->run(device->write(offset, make_random_buffer(kBlockBytes), Device::Durability::kAfterSync));
  };
  constexpr uint64_t kOffset = PrezeroingDevice::kChunkBytes;
  ASSERT_OK(write_block(kOffset));
  device.reset();
  device = runtime->open_device(options).value();
  for (int count = 0; count < 10; ++count) ASSERT_OK(write_block(0));
  EXPECT_TRUE(
      std::ranges::equal(runtime->run(device->read(kOffset, kBlockBytes)).value(), make_random_buffer(kBlockBytes)));
}

TEST_P(FileDeviceTest, CancelledReadDoesNotWriteToReusedMemory) {
  runtime->run(run_with_timeout(*runtime, 0s, device->read(0, kMiB)));
  const Buffer reused = make_random_buffer(kMiB);
  device.reset();
  EXPECT_TRUE(std::ranges::equal(reused, make_random_buffer(kMiB)));
}

TEST_P(FileDeviceTest, TaskThatReadsInALoopLetsTimersRun) {
  const auto read_forever = [&]() -> Task<Status> {
    while (true) FEDPOOL_CO_RETURN_IF_ERROR((co_await device->read(0, kBlockBytes)).status());
  };
  EXPECT_EQ(runtime->run(run_with_timeout(*runtime, 1ms, read_forever())), std::nullopt);
}

// A file in memory uses blocking system calls, whose results are handled like those of io_uring.
TEST(FileDevice, RetriesATransientError) {
  const TemporaryDirectory directory("/dev/shm");
  const std::unique_ptr<LinuxRuntime> runtime = *LinuxRuntime::create();
  const std::unique_ptr<Device> device = runtime->open_device({directory.get_path("device"), kMiB}).value();
  sync_errors = {EAGAIN, ECANCELED, EAGAIN};
  EXPECT_OK(runtime->run(device->sync()));
  EXPECT_THAT(std::exchange(sync_errors, {}), testing::IsEmpty());
}

TEST(FileDevice, ReportsNoWriteAsDurableAfterAFailedSync) {
  const TemporaryDirectory directory("/dev/shm");
  const std::unique_ptr<LinuxRuntime> runtime = *LinuxRuntime::create();
  const std::unique_ptr<Device> device = runtime->open_device({directory.get_path("device"), kMiB}).value();
  sync_errors = {EIO};
  for (int count = 0; count < 2; ++count) EXPECT_THAT(runtime->run(device->sync()), has_error(StatusCode::kInternal));
  EXPECT_THAT(runtime->run(device->write(0, Buffer::allocate_zeroed(kBlockBytes), Device::Durability::kOnCompletion)),
              has_error(StatusCode::kInternal));
}

TEST_P(FileDeviceTest, RefusesASecondUser) {
  EXPECT_THAT(runtime->open_device(options), has_error(StatusCode::kFailedPrecondition, "in use"));
}

TEST_P(FileDeviceTest, ReportsATruncatedFile) {
  std::filesystem::resize_file(options.path, kBlockBytes);
  EXPECT_THAT(runtime->run(device->read(0, 2 * kBlockBytes)), has_error(StatusCode::kInternal, "offset 4096"));
}

TEST_P(FileDeviceTest, RefusesUnusablePaths) {
  EXPECT_THAT(runtime->open_device({directory.get_path("absent")}), has_error(StatusCode::kNotFound, "absent"));
  EXPECT_THAT(runtime->open_device({directory.get_path(""), kMiB}), has_error(StatusCode::kInvalidArgument));
}

INSTANTIATE_TEST_SUITE_P(FileSystems, FileDeviceTest, testing::Values("/var/tmp", "/dev/shm"));

}  // namespace
}  // namespace fedpool
