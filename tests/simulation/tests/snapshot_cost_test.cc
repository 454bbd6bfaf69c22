// The device units of a first overwrite after a snapshot, over those of the same writes without one.

#include "runtime/parallel.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

struct CostCase {
  double used_fraction;
  uint64_t request_blocks;
};

constexpr uint64_t kDeviceBytes = 256 * kMiB;
constexpr uint64_t kVolumeBytes = 16 * kMiB;
constexpr uint64_t kWriteCount = 512;
// On an idle server, a link finds no commit to join.
constexpr Duration kWriteInterval = 10ms;

// Three servers that each hold one replica of everything.
class CostCluster {
 public:
  explicit CostCluster(const CostCase& parameters) : parameters_(parameters) {
    const double capacity_bytes = cluster_.get_servers()[0].get_instance()->get_store().get_capacity_bytes();
    const uint64_t filler_bytes =
        round_up(static_cast<uint64_t>(parameters.used_fraction * capacity_bytes), kMiB) - kVolumeBytes;
    for (const auto& [name, size_bytes] : {std::pair("db", kVolumeBytes), std::pair("filler", filler_bytes)}) {
      cluster_.create_pool({.name = name, .capacity_bytes = size_bytes, .iops = 2000, .p99 = 1s});
      // The second pass fragments the free space.
      write_blocks(name, list_offsets(size_bytes, 64), 64, 0s);
      std::vector<uint64_t> offsets = list_offsets(size_bytes, parameters.request_blocks);
      offsets.resize(offsets.size() / 2);
      write_blocks(name, offsets, parameters.request_blocks, 0s);
    }
  }

  double measure_units(bool has_snapshot) {
    std::vector<uint64_t> offsets = list_offsets(kVolumeBytes, parameters_.request_blocks);
    offsets.resize(kWriteCount);
    if (has_snapshot) {
      EXPECT_OK(
          cluster_.run_task(cluster_.get_admin().create_snapshots({{"db", kDefaultVolumeName, "", "first"}}, false)));
    }
    cluster_.advance_time(10s);
    const double start_units = sum_write_units();
    write_blocks("db", offsets, parameters_.request_blocks, kWriteInterval);
    cluster_.advance_time(1s);
    return (sum_write_units() - start_units) / kWriteCount;
  }

 private:
  std::vector<uint64_t> list_offsets(uint64_t size_bytes, uint64_t request_blocks) {
    std::vector<uint64_t> offsets;
    for (uint64_t offset = 0; offset < size_bytes; offset += request_blocks * kBlockBytes) offsets.push_back(offset);
    std::ranges::shuffle(offsets, random_);
    return offsets;
  }

  void write_blocks(const std::string& pool_name, const std::vector<uint64_t>& offsets, uint64_t block_count,
                    Duration interval) {
    SimulatedGateway& gateway = cluster_.get_gateways().front();
    const auto write_request = [&](size_t index) -> Task<> {
      Buffer data = Buffer::allocate(block_count * kBlockBytes);
      for (size_t offset = 0; offset < data.size(); offset += sizeof(uint64_t)) {
        const uint64_t word = random_();
        std::memcpy(data.data() + offset, &word, sizeof(word));
      }
      EXPECT_OK(co_await gateway.write(pool_name, kDefaultVolumeName, offsets[index], std::move(data)));
      co_await sleep_for(gateway.get_process(), interval);
    };
    cluster_.run_task(run_in_parallel(gateway.get_process(), offsets.size(), interval > 0s ? 1 : 8, write_request));
  }

  double sum_write_units() {
    double units = 0;
    for (SimulatedServer& server : cluster_.get_servers()) units += server.get_device().get_counters().write_units;
    return units;
  }

  CostCase parameters_;
  Random random_{1};
  SimulatedCluster cluster_{{.rack_count = 3, .servers_per_rack = 1, .hardware = {.device_bytes = kDeviceBytes}}};
};

class FirstOverwrite : public testing::TestWithParam<CostCase> {};
INSTANTIATE_TEST_SUITE_P(Disks, FirstOverwrite,
                         testing::Values(CostCase{0.5, 1}, CostCase{0.85, 1}, CostCase{0.5, 4}, CostCase{0.85, 4}));

TEST_P(FirstOverwrite, CostsLittleMoreThanAnotherWrite) {
  const double plain_units = CostCluster(GetParam()).measure_units(false);
  const double first_units = CostCluster(GetParam()).measure_units(true);
  fmt::print("used_fraction={} request_blocks={}: {:.2f} units instead of {:.2f}\n", GetParam().used_fraction,
             GetParam().request_blocks, first_units, plain_units);
  EXPECT_LE(first_units, 1.15 * plain_units);
}

}  // namespace
}  // namespace fedpool::simulation
