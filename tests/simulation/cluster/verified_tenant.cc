#include "simulation/cluster/verified_tenant.h"

#include <cstring>

#include "runtime/condition.h"

namespace fedpool::simulation {
namespace {

constexpr uint64_t kBlocksPerRequest = 32;

// Every word has the block index and the generation. Generation 0 is an unwritten block.
using BlockWords = std::array<uint64_t, kBlockBytes / sizeof(uint64_t)>;

BlockWords make_block_words(uint64_t block_index, uint32_t generation) {
  BlockWords words;
  words.fill(generation == 0 ? 0 : block_index << 32 | generation);
  return words;
}

}  // namespace

VerifiedTenant::VerifiedTenant(SimulatedGateway& gateway, std::string pool_name, std::string volume_name,
                               uint64_t byte_count)
    : gateway_(gateway),
      pool_name_(std::move(pool_name)),
      volume_name_(std::move(volume_name)),
      blocks_(byte_count / kBlockBytes) {}

Task<Status> VerifiedTenant::write_all_blocks() {
  for (uint64_t index = 0; index < blocks_.size(); index += kBlocksPerRequest) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await write_blocks(index, std::min(kBlocksPerRequest, blocks_.size() - index)));
  }
  max_write_latency_ = {};
  co_return absl::OkStatus();
}

Task<Status> VerifiedTenant::verify_all_blocks(SimulatedGateway& gateway) {
  for (uint64_t index = 0; index < blocks_.size(); index += kBlocksPerRequest) {
    FEDPOOL_CO_RETURN_IF_ERROR(
        co_await verify_blocks(gateway, index, std::min(kBlocksPerRequest, blocks_.size() - index)));
  }
  co_return absl::OkStatus();
}

Task<> VerifiedTenant::run_traffic(Duration interval) {
  Runtime& runtime = gateway_.get_process();
  while (true) {
    traffic_status_.Update(co_await write_blocks(runtime.get_random().draw_below(blocks_.size()), 1));
    traffic_status_.Update(co_await verify_blocks(gateway_, runtime.get_random().draw_below(blocks_.size()), 1));
    co_await sleep_for(runtime, runtime.get_random().add_jitter(interval));
  }
}

Task<Status> VerifiedTenant::write_blocks(uint64_t first_index, uint64_t block_count) {
  const std::span<Generations> blocks = std::span(blocks_).subspan(first_index, block_count);
  Buffer data = Buffer::allocate(block_count * kBlockBytes);
  for (uint64_t index = 0; index < block_count; ++index) {
    const BlockWords words = make_block_words(first_index + index, ++blocks[index].started);
    std::memcpy(data.data() + index * kBlockBytes, words.data(), kBlockBytes);
  }
  const TimePoint start_time = gateway_.get_process().get_time();
  FEDPOOL_CO_RETURN_IF_ERROR(co_await gateway_.write(pool_name_, volume_name_, first_index * kBlockBytes, data));
  max_write_latency_ = std::max(max_write_latency_, gateway_.get_process().get_time() - start_time);
  for (Generations& block : blocks) block.acknowledged = block.started;
  co_return absl::OkStatus();
}

Task<Status> VerifiedTenant::verify_blocks(SimulatedGateway& gateway, uint64_t first_index, uint64_t block_count) {
  const Result<Buffer> data =
      co_await gateway.read(pool_name_, volume_name_, first_index * kBlockBytes, block_count * kBlockBytes);
  FEDPOOL_CO_RETURN_IF_ERROR(data.status());
  for (uint64_t index = first_index; index < first_index + block_count; ++index) {
    BlockWords words;
    std::memcpy(words.data(), data->data() + (index - first_index) * kBlockBytes, kBlockBytes);
    const auto generation = static_cast<uint32_t>(words.front());
    const Generations& expected = blocks_[index];
    if (words == make_block_words(index, generation) && generation >= expected.acknowledged &&
        generation <= expected.started) {
      continue;
    }
    co_return absl::DataLossError(
        fmt::format("pool={} block_index={} has first_word={:x}, expected generation {} to {}", pool_name_, index,
                    words.front(), expected.acknowledged, expected.started));
  }
  co_return absl::OkStatus();
}

}  // namespace fedpool::simulation
