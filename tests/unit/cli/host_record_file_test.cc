#include "cli/host_record_file.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <map>

#include "runtime/linux/group_sync.h"
#include "server/host_record.h"

namespace {

// Replaces each fdatasync of this program while it is set.
std::function<int(int)> handle_sync;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the name in glibc is reserved.
extern "C" int fdatasync(int descriptor) {
  return handle_sync ? handle_sync(descriptor) : static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

namespace fedpool::cli {
namespace {

using Path = std::filesystem::path;
using server::HostRecordSlot;
using server::kHostRecordBytes;

constexpr ServerId kServerId{0xA1};
constexpr ServerId kOtherServerId{0xB2};

std::string read_file(const Path& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

void write_file(const Path& path, const std::string& contents) { std::ofstream(path, std::ios::binary) << contents; }

HostRecordSlot make_slot(uint64_t sequence) {
  proto::HostRecord record;
  record.set_record_id(7);
  record.set_position(sequence * 100);
  return {sequence, record.SerializeAsString()};
}

// The record of one server process.
class OpenRecord {
 public:
  OpenRecord(const Path& directory, ServerId server_id)
      : device_(make_host_record_file(*runtime_, directory, directory, server_id)) {}

  Result<HostRecordSlot> read_slot(bool is_synced = true) {
    const Result<Buffer> slots = runtime_->run(device_->read(0, kHostRecordBytes));
    FEDPOOL_RETURN_IF_ERROR(slots.status());
    if (is_synced) FEDPOOL_RETURN_IF_ERROR(runtime_->run(device_->sync()));
    return server::decode_latest_slot(*slots);
  }

  Status write_slot(const HostRecordSlot& slot) {
    return runtime_->run(
        device_->write(slot.get_offset(), Buffer::copy_from(encode_slot(slot)), Device::Durability::kOnCompletion));
  }

 private:
  std::unique_ptr<LinuxRuntime> runtime_ = LinuxRuntime::create().value();
  std::shared_ptr<Device> device_;
};

class HostRecordFileTest : public testing::Test {
 protected:
  HostRecordFileTest() { create_directories(directory_); }
  ~HostRecordFileTest() override {
    handle_sync = nullptr;
    remove_all(directory_);
  }

  [[nodiscard]] HostRecordSlot load_slot(ServerId server_id = kServerId) const {
    return OpenRecord(directory_, server_id).read_slot().value();
  }

  void store_slot(const HostRecordSlot& slot, ServerId server_id = kServerId) const {
    OpenRecord record(directory_, server_id);
    ASSERT_TRUE(record.read_slot().ok());
    ASSERT_TRUE(record.write_slot(slot).ok());
  }

  // As version 0.5.0 does.
  void write_server_file(const HostRecordSlot& slot) const {
    std::string contents = read_file(server_path_);
    contents.resize(kHostRecordBytes);
    std::ranges::copy(encode_slot(slot), contents.data() + slot.get_offset());
    write_file(server_path_, contents);
  }

  Path directory_ = testing::TempDir() + "host-records-" + std::to_string(getpid());
  Path server_path_ = directory_ / "00000000000000a1";
  Path shared_path_ = directory_ / "records";
};

TEST_F(HostRecordFileTest, ConcurrentServersKeepTheirRecordsAndShareSyncs) {
  constexpr uint64_t kServerCount = 32;
  constexpr uint64_t kWriteCount = 5;
  std::atomic<int64_t> shared_sync_count = 0;
  std::atomic<uint64_t> other_sync_count = 0;
  handle_sync = [&](int descriptor) {
    if (read_symlink(Path(fmt::format("/proc/self/fd/{}", descriptor))).filename() == shared_path_.filename()) {
      ++shared_sync_count;
    } else {
      ++other_sync_count;
    }
    return 0;
  };
  const auto start_time = std::chrono::steady_clock::now();
  std::vector<std::future<void>> servers;
  for (uint64_t number = 1; number <= kServerCount; ++number) {
    servers.push_back(std::async(std::launch::async, [&, number] {
      OpenRecord record(directory_, ServerId{number});
      ASSERT_EQ(record.read_slot().value(), HostRecordSlot());
      for (uint64_t count = 1; count <= kWriteCount; ++count)
        ASSERT_TRUE(record.write_slot(make_slot(number + count)).ok());
    }));
  }
  servers.clear();
  // A slow machine only raises this bound.
  EXPECT_LE(shared_sync_count,
            (std::chrono::steady_clock::now() - start_time) / GroupSync::kSyncInterval + GroupSync::kMaxBurstCount);
  EXPECT_EQ(other_sync_count, kServerCount);
  for (uint64_t number = 1; number <= kServerCount; ++number) {
    EXPECT_EQ(load_slot(ServerId{number}), make_slot(number + kWriteCount));
  }
}

// Each sync of the migration in turn is interrupted by a power loss that keeps none, half or all of each block.
TEST_F(HostRecordFileTest, MigrationSurvivesAPowerLossAtEachSync) {
  store_slot(make_slot(9), kOtherServerId);
  write_server_file(make_slot(4));
  write_server_file(make_slot(5));
  using Image = std::map<Path, std::string>;
  Image durable = {{server_path_, read_file(server_path_)}, {shared_path_, read_file(shared_path_)}};
  std::vector<Image> crash_images;
  handle_sync = [&](int descriptor) {
    for (const size_t kept_bytes : {size_t{0}, size_t{kBlockBytes / 2}, size_t{kBlockBytes}}) {
      for (const Path& path : {server_path_, shared_path_}) {
        std::string& contents = crash_images.emplace_back(durable)[path];
        const std::string cached = read_file(path);
        contents.resize(cached.size());
        for (size_t offset = 0; offset < cached.size(); offset += kBlockBytes)
          cached.copy(&contents[offset], kept_bytes, offset);
      }
    }
    const Path path = directory_ / read_symlink(Path(fmt::format("/proc/self/fd/{}", descriptor))).filename();
    durable[path] = read_file(path);
    return 0;
  };
  ASSERT_EQ(load_slot(), make_slot(5));
  handle_sync = [](int) { return 0; };
  crash_images.push_back(durable);
  for (const Image& image : crash_images) {
    for (const auto& [path, contents] : image) write_file(path, contents);
    EXPECT_EQ(load_slot(), make_slot(5));
    store_slot(make_slot(6));
    EXPECT_EQ(load_slot(), make_slot(6));
    EXPECT_EQ(load_slot(kOtherServerId), make_slot(9));
  }
}

TEST_F(HostRecordFileTest, PreviousVersionFindsEveryDiskOldAndItsRecordMigratesAgain) {
  write_server_file(make_slot(5));
  store_slot(make_slot(80));
  const HostRecordSlot forwarding = server::decode_latest_slot(to_bytes(read_file(server_path_)));
  proto::HostRecord record;
  ASSERT_TRUE(record.ParseFromString(forwarding.record));
  EXPECT_EQ(record.record_id(), 7);
  EXPECT_EQ(record.position(), UINT64_MAX);
  write_server_file(make_slot(forwarding.sequence + 1));
  EXPECT_EQ(load_slot(), make_slot(forwarding.sequence + 1));
}

TEST_F(HostRecordFileTest, LossOfEitherFileUncoversNoOutdatedRecord) {
  const std::vector<std::function<void()>> losses = {
      [&] { remove(server_path_); }, [&] { remove(shared_path_); },
      [&] { write_file(server_path_, read_file(server_path_).replace(0, 1, "?").replace(kBlockBytes, 1, "?")); }};
  for (const auto& lose_file : losses) {
    remove(server_path_);
    write_server_file(make_slot(5));
    store_slot(make_slot(6));
    lose_file();
    store_slot(make_slot(9), kOtherServerId);
    EXPECT_EQ(load_slot(), HostRecordSlot());
  }
}

TEST_F(HostRecordFileTest, RecordSurvivesTheDamageOfEitherForwardingSlot) {
  write_server_file(make_slot(5));
  store_slot(make_slot(6));
  for (const size_t offset : {size_t{0}, size_t{kBlockBytes}, size_t{kBlockBytes}, size_t{0}}) {
    write_file(server_path_, read_file(server_path_).replace(offset, 1, "?"));
    EXPECT_EQ(load_slot(), make_slot(6)) << "offset=" << offset;
  }
}

TEST_F(HostRecordFileTest, ReadNeedsNoSync) {
  write_server_file(make_slot(5));
  for (const bool is_migrated : {false, true}) {
    handle_sync = [&](int) {
      ADD_FAILURE() << "is_migrated=" << is_migrated;
      return 0;
    };
    EXPECT_EQ(OpenRecord(directory_, kServerId).read_slot(/*is_synced=*/false).value(), make_slot(5));
    handle_sync = nullptr;
    EXPECT_EQ(load_slot(), make_slot(5));
  }
}

TEST_F(HostRecordFileTest, RecordStaysInTheServerFileIfTheSharedFileFails) {
  write_server_file(make_slot(5));
  handle_sync = [&](int descriptor) {
    errno = ENOSPC;
    return equivalent(Path(fmt::format("/proc/self/fd/{}", descriptor)), server_path_) ? 0 : -1;
  };
  store_slot(make_slot(6));
  EXPECT_EQ(server::decode_latest_slot(to_bytes(read_file(server_path_))), make_slot(6));
  handle_sync = nullptr;
  EXPECT_EQ(load_slot(), make_slot(6));
}

TEST_F(HostRecordFileTest, RootKeepsTheRecordInTheFileOfAnotherUser) {
  constexpr uid_t kOtherUserId = 65534;
  write_server_file(make_slot(5));
  if (chown(server_path_.c_str(), kOtherUserId, kOtherUserId) != 0) {
    ASSERT_EQ(std::getenv("CI"), nullptr) << "no test may be skipped while CI is set";
    GTEST_SKIP() << "requires root";
  }
  store_slot(make_slot(6));
  EXPECT_EQ(server::decode_latest_slot(to_bytes(read_file(server_path_))), make_slot(6));
  EXPECT_FALSE(exists(shared_path_));
}

TEST_F(HostRecordFileTest, FailedSyncFailsTheWrite) {
  OpenRecord record(directory_, kServerId);
  ASSERT_TRUE(record.read_slot().ok());
  handle_sync = [](int) {
    errno = EIO;
    return -1;
  };
  EXPECT_FALSE(record.write_slot(make_slot(1)).ok());
  handle_sync = nullptr;
  EXPECT_TRUE(record.write_slot(make_slot(1)).ok());
}

}  // namespace
}  // namespace fedpool::cli
