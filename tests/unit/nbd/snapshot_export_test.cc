#include "unit/nbd/server_fixture.h"

namespace fedpool::nbd {
namespace {

// Has the contents of `volume`. Since the snapshot with the identifier N, every other range of N blocks has changed.
struct MemorySnapshot final : client::Snapshot {
  explicit MemorySnapshot(MemoryVolume& volume) : volume(volume) {}

  [[nodiscard]] std::string get_unique_id() const override { return volume.get_unique_id(); }
  [[nodiscard]] uint64_t get_size_bytes() const override { return volume.get_size_bytes(); }
  [[nodiscard]] uint64_t get_snapshot_id() const override { return 77; }
  [[nodiscard]] const std::vector<client::SnapshotName>& list_earlier_snapshots() const override { return earlier; }
  Task<Result<Buffer>> read(uint64_t offset, uint64_t length) override { return volume.read(offset, length); }
  Task<Status> write(uint64_t offset, Buffer data, const client::RequestOrigin& origin) override {
    return volume.write(offset, std::move(data), origin);
  }
  Task<Status> write_zeroes(uint64_t offset, uint64_t length, const client::RequestOrigin& origin) override {
    return volume.write_zeroes(offset, length, origin);
  }
  Task<Result<std::vector<client::AllocationExtent>>> get_allocation(uint64_t offset, uint64_t length) override {
    return volume.get_allocation(offset, length);
  }

  Task<Result<std::vector<client::ChangeExtent>>> get_changes(uint64_t base_snapshot_id, uint64_t offset,
                                                              uint64_t length) override {
    ++query_count;
    FEDPOOL_CO_RETURN_IF_ERROR(change_error);
    const uint64_t range_bytes = base_snapshot_id * kBlockBytes;
    std::vector<client::ChangeExtent> extents;
    for (const uint64_t end = offset + length; offset < end; offset += extents.back().length)
      extents.push_back({std::min(end, round_up(offset + 1, range_bytes)) - offset, offset / range_bytes % 2 == 1});
    co_return extents;
  }

  MemoryVolume& volume;
  std::vector<client::SnapshotName> earlier{{1, "one"}, {2, "two"}};
  Status change_error;
  int query_count = 0;
};

std::string encode_contexts(Option option, const std::string& export_name, const std::vector<std::string>& queries) {
  std::string payload = encode_string(export_name) + encode_value(Big32(queries.size()));
  for (const std::string& query : queries) payload += encode_string(query);
  return encode_option(option, payload);
}

std::string encode_context(uint32_t context_id, const std::string& name) {
  return encode_value(Big32(context_id)) + name;
}

std::string encode_extents(uint32_t context_id, const std::vector<ExtentDescriptor>& descriptors) {
  std::string payload = encode_value(Big32(context_id));
  for (const ExtentDescriptor& descriptor : descriptors) payload += encode_value(descriptor);
  return payload;
}

using testing::ElementsAre;

struct SnapshotExportTest : ServerFixture {
  SnapshotExportTest() { catalog.snapshot = snapshot; }

  TestClient& attach_with_contexts(const std::vector<std::string>& queries) {
    TestClient& client = connect_client();
    for (const auto& option :
         {encode_option(kOptionStructuredReply), encode_contexts(kOptionSetMetaContext, "a/disk@new", queries),
          encode_go("a/disk@new")}) {
      EXPECT_EQ(client.run_option(option).type, kReplyAck);
    }
    return client;
  }

  static std::vector<std::string> query_status(TestClient& client, uint64_t offset, uint32_t length,
                                               uint16_t flags = 0) {
    client.send_request(kCommandBlockStatus, offset, length, flags);
    std::vector<std::string> payloads;
    for (ChunkHeader header{.flags = 0}; header.flags != kChunkDone;) {
      header = client.receive_value<ChunkHeader>();
      payloads.push_back(client.receive_bytes(header.length));
    }
    return payloads;
  }

  std::shared_ptr<MemorySnapshot> snapshot = std::make_shared<MemorySnapshot>(volume);
};

TEST_F(SnapshotExportTest, RefusesEveryChange) {
  TestClient& client = attach_client("a/disk@new");
  for (const Command command : {kCommandWrite, kCommandTrim, kCommandWriteZeroes})
    EXPECT_EQ(client.run_request(command, 0, kMiB), kErrorPermission);
  EXPECT_EQ(client.run_request(kCommandFlush, 0, 0), kSuccess);
  EXPECT_EQ(volume.request_count, 0);
}

TEST_F(SnapshotExportTest, NeedsAValidNameAndTheSameId) {
  TestClient& client = connect_client();
  const std::string prefix = "a/disk@new/" + volume.get_unique_id();
  for (const std::string& name :
       std::vector<std::string>{"a/disk@", "a@new", "a/disk/1@new", "a/disk@old", "a/disk@new/", "a/disk@new/-77",
                                prefix + "-0", prefix + "-78"}) {
    EXPECT_EQ(client.run_option(encode_go(name)).type, kReplyUnknown) << name;
    EXPECT_EQ(client.run_option(encode_contexts(kOptionListMetaContext, name, {})).type, kReplyUnknown) << name;
  }
  EXPECT_EQ(client.run_option(encode_go(prefix + "-77")).type, kReplyAck);
}

TEST_F(SnapshotExportTest, ListsADirtyContextPerEarlierSnapshot) {
  TestClient& client = connect_client();
  const auto list_contexts = [&](const std::string& export_name, const std::vector<std::string>& queries) {
    return client.run_option(encode_contexts(kOptionListMetaContext, export_name, queries)).payloads;
  };
  const std::string one = encode_context(0, "qemu:dirty-bitmap:one");
  const std::string two = encode_context(0, "qemu:dirty-bitmap:two");
  EXPECT_THAT(list_contexts("a/disk@new", {}), ElementsAre(encode_context(0, "base:allocation"), one, two, ""));
  EXPECT_THAT(list_contexts("a/disk@new", {"qemu:"}), ElementsAre(one, two, ""));
  EXPECT_THAT(list_contexts("a/disk@new", {"qemu:dirty-bitmap:two", "qemu:dirty-bitmap:o"}), ElementsAre(two, ""));
  EXPECT_THAT(list_contexts("a/disk", {"qemu:"}), ElementsAre(""));
}

TEST_F(SnapshotExportTest, SendsOneChunkPerSelectedContextOrOneError) {
  TestClient& client = attach_with_contexts({"qemu:dirty-bitmap:two", "base:allocation", "qemu:dirty-bitmap:one"});
  EXPECT_THAT(query_status(client, 512, 12288),
              ElementsAre(encode_extents(1, {{12288, kExtentHoleAndZero}}),
                          encode_extents(2, {{3584, 0}, {4096, 1}, {4096, 0}, {512, 1}}),
                          encode_extents(3, {{7680, 0}, {4608, 1}})));
  snapshot->change_error = absl::NotFoundError("the base is deleted");
  EXPECT_THAT(query_status(client, kMiB, 4096), ElementsAre(encode_value(ErrorChunk{.error = kErrorIo})));
}

TEST_F(SnapshotExportTest, AnswersAWalkBySingleExtentsFromOneQuery) {
  TestClient& client = attach_with_contexts({"qemu:dirty-bitmap:one"});
  for (uint32_t index = 1; index < 100; ++index) {
    const uint64_t offset = index * kBlockBytes;
    EXPECT_THAT(query_status(client, offset, kVolumeBytes - offset, kFlagOneExtent),
                ElementsAre(encode_extents(2, {{4096, index % 2}})));
  }
  EXPECT_EQ(snapshot->query_count, 1);
}

}  // namespace
}  // namespace fedpool::nbd
