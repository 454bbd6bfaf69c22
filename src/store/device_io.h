#pragma once

#include <isa-l/mem_routines.h>

#include <span>
#include <vector>

#include "runtime/device.h"
#include "runtime/scheduler.h"
#include "store/format/geometry.h"

namespace fedpool::store {

struct DeviceWrite {
  BlockAddress address = kNoAddress;
  Buffer data;
};

inline Task<Result<Buffer>> read_run(Device& device, BlockRun run) {
  return device.read(to_byte_count(run.address), to_byte_count(run.block_count));
}

inline Task<Status> write_durably(Device& device, BlockAddress address, Buffer data) {
  return device.write(to_byte_count(address), std::move(data), Device::Durability::kOnCompletion);
}

inline Buffer slice_blocks(const Buffer& buffer, uint64_t first_block, uint64_t block_count) {
  return buffer.get_slice(to_byte_count(first_block), to_byte_count(block_count));
}

inline bool is_all_zeros(ByteSpan bytes) {
  // ISA-L does not modify the input.
  return isal_zero_detect(const_cast<uint8_t*>(bytes.data()), bytes.size()) == 0;
}

// Returns the contents of each run. Runs may overlap; nearby ones share a request if that costs no more I/O units.
Task<Result<std::vector<Buffer>>> read_runs(Scheduler& scheduler, Device& device, std::span<const BlockRun> runs);
// As read_runs(), in one buffer.
Task<Result<Buffer>> read_joined_runs(Scheduler& scheduler, Device& device, std::span<const BlockRun> runs);

// Makes each write durable before it starts the next.
Task<Status> write_in_order(Device& device, std::span<const DeviceWrite> writes);

// Returns `copy_count` copies of `block`.
Buffer repeat_block(const Buffer& block, uint32_t copy_count);

// Appends the writes that store `data` in `runs`.
void append_writes(std::span<const BlockRun> runs, Buffer data, std::vector<DeviceWrite>& writes);

// Joins the writes that are adjacent on the device, and aligns every buffer.
void coalesce_writes(std::vector<DeviceWrite>& writes);

}  // namespace fedpool::store
