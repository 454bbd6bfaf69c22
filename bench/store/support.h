#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/check.h"
#include "store/device_io.h"
#include "store/store.h"

namespace fedpool::store {

inline constexpr ObjectId kBenchmarkObject{GrantId{0x1234'5678'9abc'def0}, VolumeId{1}};

inline void check_status(const Status& status) { FEDPOOL_CHECK(status.ok(), "{}", status.ToString()); }

// Completes each operation at once. Keeps only the blocks that do not start with zeros, so that the data of
// WriteFactory needs no memory.
class CountingDevice final : public Device {
 public:
  explicit CountingDevice(uint64_t size_bytes) : size_bytes_(size_bytes), is_written_(size_bytes / kBlockBytes) {}

  [[nodiscard]] uint64_t get_size_bytes() const override { return size_bytes_; }
  Task<Status> sync() override { co_return absl::OkStatus(); }

  Task<Result<Buffer>> read(uint64_t offset, size_t length) override {
    io_units += count_io_units(length);
    read_units += count_io_units(length);
    read_bytes += length;
    Buffer data = Buffer::allocate_zeroed(length);
    for (size_t position = 0; position < length; position += kBlockBytes) {
      const auto block = blocks_.find(offset + position);
      if (block != blocks_.end()) std::ranges::copy(block->second, data.data() + position);
    }
    co_return data;
  }

  Task<Status> write(uint64_t offset, Buffer data, Durability /*durability*/) override {
    io_units += count_io_units(data.size());
    ++write_count;
    const auto first = is_written_.begin() + offset / kBlockBytes;
    const auto last = first + data.size() / kBlockBytes;
    if (std::find(first, last, false) != last) ++allocating_write_count;
    std::fill(first, last, true);
    for (size_t position = 0; position < data.size(); position += kBlockBytes) {
      if (is_all_zeros(ByteSpan(data).subspan(position, 64))) {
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

 private:
  uint64_t size_bytes_;
  std::vector<bool> is_written_;
  absl::flat_hash_map<uint64_t, std::vector<uint8_t>> blocks_;
};

// Makes writes with increasing versions. Their data is unaligned, like data from the network.
class WriteFactory {
 public:
  BlockWrite make_write(BlockRange blocks) {
    const Version watermark = version_;
    ++version_.sequence;
    return {.object_id = kBenchmarkObject,
            .blocks = blocks,
            .version = version_,
            .data = zeros_.get_slice(64, to_byte_count(blocks.size())),
            .checksums = BlockChecksums(blocks.size(), checksum_),
            .watermark = watermark};
  }

 private:
  Version version_{0x0001'0002'1234'5678, 1'000'000};
  Buffer zeros_ = Buffer::allocate_zeroed(to_byte_count(kMaxTransferBlocks + 1));
  uint32_t checksum_ = compute_crc32c(slice_blocks(zeros_, 0, 1));
};

}  // namespace fedpool::store
