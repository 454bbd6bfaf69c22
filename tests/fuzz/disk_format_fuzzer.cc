#include <fuzzer/FuzzedDataProvider.h>

#include "simulation/runtime/device.h"
#include "store/format/checkpoint.h"
#include "store/format/journal_page.h"
#include "store/store.h"
#include "unit/store/packed_block_encoder.h"

// Patches a valid disk image, optionally repairs its checksums, and then opens and uses the store.

namespace fedpool::store {
namespace {

using simulation::DiskImage;

constexpr ObjectId kObject{GrantId{1}, VolumeId{1}};
constexpr uint64_t kBlockCount = 12;

struct Server {
  Result<std::unique_ptr<Store>> open() {
    const auto handle_fatal_error = [this](const Status& status) {
      FEDPOOL_CHECK(status.message().find("index page at") != std::string::npos, "{}", status.ToString());
      has_stopped = true;
    };
    return simulation.run_task(
        open_store(process, device, {.handle_fatal_error = handle_fatal_error, .memory_limit_bytes = 1}));
  }

  void run_change(Task<Status> change) { check_status(simulation.run_task(std::move(change))); }

  void check_status(const Status& status) {
    simulation.advance_time(1us);
    FEDPOOL_CHECK(status.ok() || absl::IsResourceExhausted(status) || has_stopped, "{}", status.ToString());
  }

  void run_changes(Store& store, uint64_t sequence, size_t value_bytes) {
    const Buffer data = Buffer::allocate_zeroed(2 * kBlockBytes);
    const uint64_t begin = sequence * 5 % kBlockCount;
    run_change(store.write_blocks({kObject, {begin, begin + 2}, {1, sequence}, data, compute_block_checksums(data)}));
    const Status link_status =
        simulation.run_task(store.write_blocks({.object_id = kObject,
                                                .blocks = {begin + 200, begin + 202},
                                                .version = {2, sequence},
                                                .is_reversible = sequence % 8 == 0,
                                                .link_sources = {{{1, sequence}, {begin, begin + 2}}}}));
    if (!absl::IsNotFound(link_status)) check_status(link_status);
    run_change(store.write_blocks({kObject, {begin + 100, begin + 102}, {sequence, 1}}));
    run_change(store.discard_blocks(kObject, {1, sequence / 2}));
    run_change(store.commit_metadata({{"a", std::string(value_bytes, 'v')}, {"a", std::nullopt}, {"b", "value"}}));
  }

  simulation::Simulation simulation;
  simulation::SimulatedProcess& process = simulation.add_process("server");
  simulation::SimulatedDevice device{process, {.size_bytes = kMinDeviceBytes}};
  bool has_stopped = false;  // A running store has found its index pages corrupt.
};

template <typename Value>
Value read_object(const DiskImage& image, uint64_t address) {
  Value value;
  image.read_bytes(to_byte_count(address), {reinterpret_cast<uint8_t*>(&value), sizeof(value)});
  return value;
}

// Has a checkpoint, an index page, shared blocks, journal pages of two runs, tail slots and inline tails.
DiskImage make_valid_image() {
  Server server;
  for (uint64_t run = 0; run < 2; ++run) {
    const std::unique_ptr<Store> store = server.open().value();
    for (uint64_t step = 1; step <= 40; ++step)
      server.run_changes(*store, run * 40 + step, run == 0 && step == 20 ? 200 * kKiB : 10);
    server.simulation.advance_time(100ms);
  }
  DiskImage image = server.device.get_image();
  const CheckpointLocation checkpoint = read_object<Superblock>(image, 0).checkpoint;
  FEDPOOL_CHECK(checkpoint.byte_count > 0 && checkpoint.byte_count <= kBlockBytes, "byte_count={}",
                checkpoint.byte_count);
  const Buffer zeros = Buffer::allocate_zeroed(to_byte_count(checkpoint.start_position / kPagePayloadBytes));
  image.write_bytes(to_byte_count(compute_geometry(kMinDeviceBytes).journal.address), zeros);
  return image;
}

void repair_checksums(DiskImage& image, BlockAddress address) {
  const Geometry geometry = compute_geometry(kMinDeviceBytes);
  const auto block = read_object<std::array<uint8_t, kBlockBytes>>(image, address);
  if (address < kSuperblockCount) {
    image.write_bytes(to_byte_count(address), encode_superblock(read_object<Superblock>(image, address)));
  } else if (address >= geometry.checkpoints[0].address && address < geometry.data.address) {
    auto superblock = read_object<Superblock>(image, 0);
    superblock.checkpoint.checksum = extend_checkpoint_checksum(0, block);
    image.write_bytes(0, encode_superblock(superblock));
  } else {
    auto header = read_object<PageHeader>(image, address);
    const size_t payload_bytes = std::min<size_t>(header.payload_bytes, kPagePayloadBytes);
    Buffer page = Buffer::allocate(kBlockBytes);
    encode_page(header, ByteSpan(block).subspan(sizeof(header), payload_bytes), page.data());
    image.write_bytes(to_byte_count(address), page);
  }
}

// Writes a packed block with an intact header and an arbitrary fragment.
void write_packed_block(FuzzedDataProvider& input, BlockAddress address, const PageHeader& tail, DiskImage& image) {
  const std::vector<uint8_t> bytes = input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange(0, 3900));
  const uint64_t position = input.ConsumeBool() ? input.ConsumeIntegral<uint64_t>()
                                                : tail.page_number * kPagePayloadBytes + tail.payload_bytes;
  image.write_bytes(to_byte_count(address),
                    encode_packed_block(Buffer::allocate_zeroed(kBlockBytes), {tail.key, position, bytes}));
}

// The checksum of an index page is in another record, so this patches a page without a disk.
void decode_patched_page(FuzzedDataProvider& input) {
  constexpr BlockRun kDataRegion{100, 100000};
  const std::array<uint8_t, 16> checksums{};
  const std::array<StoredExtent, 3> extents{{{{5, 6}, {1, 7}, 100, checksums.data()},
                                             {{6, 900}, {2, 70000}},
                                             {{1000, 1004}, {1, 9}, 90000, checksums.data()}}};
  Buffer bytes = Buffer::copy_from(ExtentPage::encode(extents).get_bytes());
  for (int count = input.ConsumeIntegralInRange(1, 4); count > 0; --count) {
    bytes.data()[input.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1)] = input.ConsumeIntegral<uint8_t>();
  }
  const std::optional<ExtentPage> page = ExtentPage::decode(bytes, kDataRegion);
  if (!page) return;
  uint64_t end = input.ConsumeIntegralInRange(0, 1100);
  page->visit_extents({end, kAllBlocks.end}, Version{}, [&](const StoredExtent& extent) {
    FEDPOOL_CHECK(std::exchange(end, extent.blocks.end) <= extent.blocks.begin, "the extents overlap");
    FEDPOOL_CHECK(!extent.has_data() || (kDataRegion.contains(extent.get_run()) &&
                                         &extent.get_checksum_bytes().back() <= &page->get_bytes().back()),
                  "the extent with address={} is out of bounds", extent.address);
    return true;
  });
}

void run_input(FuzzedDataProvider input) {
  decode_patched_page(input);
  static const DiskImage valid_image = make_valid_image();
  static const std::vector<uint64_t> addresses = valid_image.list_nonzero_blocks();
  DiskImage image = valid_image;
  const auto draw_address = [&] { return addresses[input.ConsumeIntegralInRange<size_t>(0, addresses.size() - 1)]; };
  for (int count = input.ConsumeIntegralInRange(1, 4); count > 0; --count) {
    const BlockAddress address = draw_address();
    if (input.ConsumeIntegralInRange(0, 7) == 7) {
      write_packed_block(input, address, read_object<PageHeader>(image, draw_address()), image);
      continue;
    }
    const auto offset = input.ConsumeIntegralInRange<size_t>(0, input.ConsumeBool() ? 127 : kBlockBytes - 16);
    image.write_bytes(to_byte_count(address) + offset,
                      input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange(1, 16)));
    if (!input.ConsumeBool()) repair_checksums(image, address);
  }

  Server server{simulation::Simulation(2)};  // The image's seed would draw its journal keys again.
  server.device.restore_image(std::move(image));
  Result<std::unique_ptr<Store>> store = server.open();
  if (!store.ok()) return;
  server.simulation.run_task((*store)->read_blocks(kObject, {0, kBlockCount})).IgnoreError();
  server.run_changes(**store, 100, 10);
  const uint64_t digest = (*store)->get_summary(kObject).digest;
  if (server.has_stopped) return;
  store->reset();
  store = server.open();
  FEDPOOL_CHECK(store.ok(), "a store that opened once must open again: {}", store.status().ToString());
  FEDPOOL_CHECK((*store)->get_summary(kObject).digest == digest, "the blocks changed across a restart");
}

}  // namespace
}  // namespace fedpool::store

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fedpool::store::run_input({data, size});
  return 0;
}
