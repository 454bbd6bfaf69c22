#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/check.h"
#include "store/device_io.h"
#include "store/store.h"

namespace fedpool::store {

inline constexpr ObjectId kBenchmarkObject{GrantId{0x1234'5678'9abc'def0}, VolumeId{1}};

inline void check_status(const Status& status) { FEDPOOL_CHECK(status.ok(), "{}", status.ToString()); }

inline double get_percentile_ms(std::vector<Duration>& samples, size_t percent) {
  std::ranges::sort(samples);
  return samples.empty() ? 0 : to_seconds(samples[(samples.size() - 1) * percent / 100]) * 1e3;
}

// Returns the incompressible block of WriteFactory.
inline ByteSpan get_random_block() {
  static const auto block = [] {
    std::array<uint8_t, kBlockBytes> bytes{};
    std::ranges::generate(bytes, Random(1));
    return bytes;
  }();
  return block;
}

// Completes each operation at once. The data of WriteFactory needs no memory.
class CountingDevice final : public Device {
 public:
  explicit CountingDevice(uint64_t size_bytes)
      : size_bytes_(size_bytes), geometry_(compute_geometry(size_bytes)), is_written_(size_bytes / kBlockBytes) {}

  [[nodiscard]] uint64_t get_size_bytes() const override { return size_bytes_; }
  Task<Status> sync() override { co_return absl::OkStatus(); }

  Task<Result<Buffer>> read(uint64_t offset, size_t length) override {
    io_units += count_io_units(length);
    read_units += count_io_units(length);
    read_bytes += length;
    Buffer data = Buffer::allocate_zeroed(length);
    for (size_t position = 0; position < length; position += kBlockBytes) {
      const auto block = blocks_.find(offset + position);
      if (block != blocks_.end()) {
        std::ranges::copy(block->second, data.data() + position);
      } else if (is_written_[(offset + position) / kBlockBytes]) {
        std::ranges::copy(get_random_block(), data.data() + position);
      }
    }
    co_return data;
  }

  Task<Status> write(uint64_t offset, Buffer data, Durability /*durability*/) override {
    io_units += count_io_units(data.size());
    ++write_count;
    write_units_by_region[get_region_name(offset / kBlockBytes)] += count_io_units(data.size());
    const auto first = is_written_.begin() + offset / kBlockBytes;
    const auto last = first + data.size() / kBlockBytes;
    if (std::find(first, last, false) != last) ++allocating_write_count;
    std::fill(first, last, true);
    for (size_t position = 0; position < data.size(); position += kBlockBytes) {
      if (to_text(data).substr(position, 64) == to_text(get_random_block().first(64))) {
        blocks_.erase(offset + position);
      } else {
        blocks_[offset + position].assign(data.begin() + position, data.begin() + position + kBlockBytes);
      }
    }
    co_return absl::OkStatus();
  }

  [[nodiscard]] const auto& get_blocks_by_offset() const { return blocks_; }

  double io_units = 0;
  double read_units = 0;
  uint64_t read_bytes = 0;
  uint64_t write_count = 0;
  uint64_t allocating_write_count = 0;  // Writes that would allocate space in a sparse file.
  std::map<std::string_view, double> write_units_by_region;

 private:
  [[nodiscard]] std::string_view get_region_name(BlockAddress address) const {
    if (address >= geometry_.data.address) return "data";
    if (kTailSlots.contains({address, 1})) return "tail_slots";
    return geometry_.journal.contains({address, 1}) ? "journal" : "checkpoints";
  }

  uint64_t size_bytes_;
  Geometry geometry_;
  std::vector<bool> is_written_;
  absl::flat_hash_map<uint64_t, std::vector<uint8_t>> blocks_;
};

// Makes writes with increasing versions. Their data is unaligned, like data from the network.
class WriteFactory {
 public:
  // `compressible_share` of the writes have blocks that are random except for 256 bytes of zeros.
  explicit WriteFactory(double compressible_share = 0) : compressible_share_(compressible_share) {}

  Version take_version() { return {version_.epoch, ++version_.sequence}; }

  BlockWrite make_write(BlockRange blocks) {
    const Version watermark = version_;
    take_version();
    const Pattern& pattern = random_.draw_bool(compressible_share_) ? compressible_ : incompressible_;
    return {.object_id = kBenchmarkObject,
            .blocks = blocks,
            .version = version_,
            .data = slice_blocks(pattern.data, 0, blocks.size()),
            .checksums = BlockChecksums(blocks.size(), pattern.checksum),
            .watermark = watermark};
  }

 private:
  struct Pattern {
    Buffer data;
    uint32_t checksum;
  };

  static Pattern make_pattern(size_t zero_bytes) {
    constexpr size_t kMisalignmentBytes = 64;
    Buffer data = Buffer::allocate(to_byte_count(kMaxTransferBlocks + 1));
    data.remove_prefix(kMisalignmentBytes);
    for (uint64_t index = 0; index < kMaxTransferBlocks; ++index) {
      uint8_t* const block = data.data() + to_byte_count(index);
      std::ranges::copy(get_random_block(), block);
      std::fill_n(block, zero_bytes, 0);
    }
    return {data, compute_crc32c(slice_blocks(data, 0, 1))};
  }

  double compressible_share_;
  Random random_{2};
  Version version_{0x0001'0002'1234'5678, 1'000'000};
  Pattern incompressible_ = make_pattern(0);
  Pattern compressible_ = make_pattern(256);
};

}  // namespace fedpool::store
