#include "store/device_io.h"

#include <bit>

#include "runtime/parallel.h"

namespace fedpool::store {
namespace {

constexpr size_t kMaxConcurrentReads = 32;
// A larger request is no faster, and its buffer would not stay in the CPU cache.
constexpr size_t kMaxJoinedBytes = kMiB;

double count_run_units(BlockRun run) { return count_io_units(to_byte_count(run.block_count)); }

// Returns requests that are sorted and disjoint.
std::vector<BlockRun> plan_requests(std::span<const BlockRun> runs) {
  std::vector<BlockRun> requests(runs.begin(), runs.end());
  std::ranges::sort(requests);
  size_t request_count = 0;
  for (const BlockRun run : requests) {
    if (request_count > 0) {
      BlockRun& last = requests[request_count - 1];
      const BlockRun joined{last.address, std::max(last.get_end(), run.get_end()) - last.address};
      if (count_run_units(joined) <= count_run_units(last) + count_run_units(run)) {
        last = joined;
        continue;
      }
    }
    requests[request_count++] = run;
  }
  requests.resize(request_count);
  return requests;
}

Buffer join_buffers(std::span<DeviceWrite> writes, size_t byte_count) {
  if (writes.size() == 1 && reinterpret_cast<uintptr_t>(writes[0].data.data()) % kBlockBytes == 0) {
    return std::move(writes[0].data);
  }
  // Few distinct sizes keep the allocations within the memory cache.
  Buffer joined = Buffer::allocate(std::bit_ceil(byte_count)).get_slice(0, byte_count);
  uint8_t* output = joined.data();
  for (const DeviceWrite& write : writes) output = std::copy(write.data.begin(), write.data.end(), output);
  return joined;
}

}  // namespace

Task<Result<std::vector<Buffer>>> read_runs(Scheduler& scheduler, Device& device, std::span<const BlockRun> runs) {
  const std::vector<BlockRun> requests = plan_requests(runs);
  std::vector<Buffer> responses(requests.size());
  Status status;
  co_await run_in_parallel(scheduler, requests.size(), kMaxConcurrentReads, [&](size_t index) -> Task<> {
    Result<Buffer> response = co_await read_run(device, requests[index]);
    status.Update(response.status());
    if (response.ok()) responses[index] = *std::move(response);
  });
  FEDPOOL_CO_RETURN_IF_ERROR(status);

  std::vector<Buffer> contents;
  contents.reserve(runs.size());
  for (const BlockRun run : runs) {
    const size_t index = std::ranges::upper_bound(requests, run.address, {}, &BlockRun::address) - requests.begin() - 1;
    contents.push_back(slice_blocks(responses[index], run.address - requests[index].address, run.block_count));
  }
  co_return contents;
}

Task<Result<Buffer>> read_joined_runs(Scheduler& scheduler, Device& device, std::span<const BlockRun> runs) {
  if (runs.size() == 1) co_return co_await read_run(device, runs[0]);
  const Result<std::vector<Buffer>> contents = co_await read_runs(scheduler, device, runs);
  FEDPOOL_CO_RETURN_IF_ERROR(contents.status());
  size_t byte_count = 0;
  for (const Buffer& part : *contents) byte_count += part.size();
  Buffer joined = Buffer::allocate(byte_count);
  for (uint8_t* output = joined.data(); const Buffer& part : *contents) output = std::ranges::copy(part, output).out;
  co_return joined;
}

Task<Status> write_in_order(Device& device, std::span<const DeviceWrite> writes) {
  for (const DeviceWrite& write : writes) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await write_durably(device, write.address, write.data));
  }
  co_return absl::OkStatus();
}

Buffer repeat_block(const Buffer& block, uint32_t copy_count) {
  if (copy_count == 1) return block;
  Buffer copies = Buffer::allocate(to_byte_count(copy_count));
  for (uint32_t index = 0; index < copy_count; ++index) std::ranges::copy(block, copies.data() + to_byte_count(index));
  return copies;
}

void append_writes(std::span<const BlockRun> runs, Buffer data, std::vector<DeviceWrite>& writes) {
  for (const BlockRun run : runs) {
    writes.push_back({run.address, slice_blocks(data, 0, run.block_count)});
    data.remove_prefix(to_byte_count(run.block_count));
  }
}

void coalesce_writes(std::vector<DeviceWrite>& writes) {
  std::ranges::sort(writes, {}, &DeviceWrite::address);
  size_t output_count = 0;
  for (size_t first = 0, last = 0; first < writes.size(); first = last) {
    const BlockAddress address = writes[first].address;
    size_t byte_count = 0;
    for (; last < writes.size() && (last == first || byte_count + writes[last].data.size() <= kMaxJoinedBytes) &&
           writes[last].address == address + byte_count / kBlockBytes;
         ++last) {
      byte_count += writes[last].data.size();
    }
    writes[output_count++] = {address, join_buffers(std::span(writes).subspan(first, last - first), byte_count)};
  }
  writes.resize(output_count);
}

}  // namespace fedpool::store
