#include <fmt/core.h>

#include <numeric>

#include "base/random.h"
#include "pool/state/catalog_commands.h"
#include "pool/state/shard_plan.h"
#include "pool/state/validation.h"
#include "pool/state/volume_allocation.h"
#include "replication/config_transitions.h"
#include "replication/control_block.h"
#include "replication/volume_layout.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::pool {
namespace {

using absl::StatusCode;
using simulation::has_error;
using testing::Each;
using testing::ElementsAre;

uint64_t sum_capacity(const proto::ShardPlan& plan) {
  return std::reduce(plan.capacity_bytes().begin(), plan.capacity_bytes().end());
}

// A pool with one copy, whose grants always follow its plan. Its shards are dealt round-robin to the servers, whose
// identifiers are 1 + their index in `device_iops`.
class Catalog {
 public:
  Catalog(uint64_t capacity_bytes, uint32_t shard_count, uint64_t iops = 0,
          const std::vector<double>& device_iops = {}) {
    for (const double entry : device_iops) device_iops_.emplace(ServerId{device_iops_.size() + 1}, entry);
    proto::PoolCommand command;
    command.mutable_header()->set_name("db");
    command.mutable_header()->set_next_volume_id(1);
    command.mutable_header()->mutable_target()->set_copies(1);
    command.mutable_header()->mutable_target()->set_iops(iops);
    EXPECT_OK(apply_command(command));
    EXPECT_OK(set_capacity(capacity_bytes, shard_count));
  }

  Status set_capacity(uint64_t capacity_bytes, uint32_t shard_count) {
    proto::PoolTarget target = state_.get_target();
    target.set_capacity_bytes(capacity_bytes);
    return commit_change(make_target_command(state_, target, shard_count));
  }

  template <typename Request>
  Status send_volume_request(const std::string& name, uint64_t size_bytes, uint64_t request_id = 0) {
    Request request;
    request.set_name(name);
    if constexpr (requires { request.size_bytes(); }) request.set_size_bytes(size_bytes);
    if constexpr (requires { request.request_id(); }) request.set_request_id(request_id);
    if constexpr (requires { request.size_bytes(); }) {
      return commit_change(make_command(state_, request, /*can_raise_grants=*/true, device_iops_));
    } else {
      return commit_change(make_command(state_, request));
    }
  }

  Status create_volume(const std::string& name, uint64_t size_bytes, uint64_t request_id = 0) {
    return send_volume_request<proto::CreateVolumeRequest>(name, size_bytes, request_id);
  }
  Status resize_volume(const std::string& name, uint64_t size_bytes) {
    return send_volume_request<proto::ResizeVolumeRequest>(name, size_bytes);
  }
  Status delete_volume(const std::string& name, uint64_t request_id = 0) {
    return send_volume_request<proto::DeleteVolumeRequest>(name, 0, request_id);
  }

  [[nodiscard]] const ReplicatedState& get_state() const { return state_; }
  [[nodiscard]] std::vector<uint32_t> list_shards(const std::string& name) const {
    return replication::list_volume_shards(*state_.find_volume(name));
  }

  Status commit_change(const Result<proto::PoolCommand>& change) {
    FEDPOOL_RETURN_IF_ERROR(change.status());
    FEDPOOL_RETURN_IF_ERROR(apply_command(*change));
    if (!change->has_plan()) return absl::OkStatus();
    proto::PoolCommand command;
    for (int index = 0; index < state_.get_shards().size(); ++index) {
      proto::ShardRecord& shard = *command.add_shards();
      shard.set_shard_index(index);
      *shard.mutable_config() = replication::make_initial_config({}, index, {{}}, {});
      *shard.add_grants()->mutable_grant() = state_.make_required_grant(index);
      if (!device_iops_.empty())
        shard.mutable_grants(0)->mutable_server()->set_server_id(1 + index % device_iops_.size());
    }
    return apply_command(command);
  }

 private:
  Status apply_command(proto::PoolCommand command) {
    command.set_base_revision(state_.get_snapshot().revision());
    return state_.apply_command(command);
  }

  ReplicatedState state_;
  DeviceIops device_iops_;
};

TEST(ShardPlan, DividesAnyCapacityWithoutPadding) {
  const proto::ShardPlan plan = plan_shards(40'000'000'000'000, 1000, {});
  EXPECT_EQ(plan.capacity_bytes_size(), 1000);
  EXPECT_EQ(sum_capacity(plan), 40'000'000'000'000);
  const auto [smallest, largest] = std::ranges::minmax(plan.capacity_bytes());
  EXPECT_LE(largest - smallest, kMiB);
  EXPECT_THAT(plan_shards(5000, 1, {}).capacity_bytes(), ElementsAre(2 * kBlockBytes));
}

TEST(ShardPlan, RaisesShardsBeforeItAddsAny) {
  const std::vector<uint64_t> full_shards(2, 8 * kMiB);
  EXPECT_THAT(plan_shards(32 * kMiB, 4, full_shards).capacity_bytes(), ElementsAre(16 * kMiB, 16 * kMiB));
  EXPECT_THAT(plan_shards(40 * kMiB, 5, full_shards).capacity_bytes(),
              testing::AllOf(testing::SizeIs(5), Each(8 * kMiB)));
}

TEST(ShardPlan, AddsNoShardThatWouldHaveNoCapacity) {
  EXPECT_THAT(plan_shards(16 * kMiB, 16, {8 * kMiB, 8 * kMiB}).capacity_bytes(), ElementsAre(8 * kMiB, 8 * kMiB));
}

TEST(ShardPlan, ShrinksOnlyFreeSpaceAndDropsUnplacedShards) {
  EXPECT_THAT(plan_shards(10 * kMiB, 2, {8 * kMiB, 0, kBlockBytes}).capacity_bytes(),
              ElementsAre(8 * kMiB, 0, 2 * kMiB));
}

TEST(ShardPlan, AddsShardsHoweverSmallTheStepsAre) {
  constexpr uint64_t kIdealBytes = 64 * kMiB;
  for (const uint64_t step_bytes : {kMiB, kIdealBytes - kMiB, kIdealBytes + kMiB}) {
    Catalog catalog(step_bytes, 1);
    ASSERT_OK(catalog.create_volume("disk", step_bytes));
    for (uint64_t size_bytes = 2 * step_bytes; size_bytes < 12 * kIdealBytes; size_bytes += step_bytes) {
      ASSERT_OK(catalog.set_capacity(size_bytes, divide_rounding_up(size_bytes, kIdealBytes)));
      ASSERT_OK(catalog.resize_volume("disk", size_bytes));
      ASSERT_THAT(catalog.get_state().get_plan().capacity_bytes(), Each(testing::Le(2 * kIdealBytes + step_bytes)));
    }
  }
}

TEST(VolumeAllocation, NoVolumeExceedsTheAddressesOfAShard) {
  constexpr uint64_t kMaxPartBytes = replication::kControlBlockIndex * kBlockBytes;
  Catalog catalog(20 * kTiB, 1);
  EXPECT_THAT(catalog.create_volume("disk", 17 * kTiB), has_error(StatusCode::kFailedPrecondition, "exceed 16 TiB"));
  ASSERT_OK(catalog.create_volume("disk", kMaxPartBytes - kBlockBytes));
  ASSERT_OK(catalog.resize_volume("disk", kMaxPartBytes));
  EXPECT_THAT(catalog.resize_volume("disk", kMaxPartBytes + kBlockBytes),
              has_error(StatusCode::kFailedPrecondition, "exceed 16 TiB"));
  ASSERT_OK(catalog.set_capacity(21 * kTiB, 10));
  ASSERT_OK(catalog.resize_volume("disk", 17 * kTiB - 4 * kMiB));
  EXPECT_EQ(count_shard_blocks(*catalog.get_state().find_volume("disk"), 0), replication::kControlBlockIndex);
}

TEST(VolumeAllocation, ResizeRepairsAVolumeThatExceedsTheAddressesOfAShard) {
  Catalog catalog(18 * kTiB, 1);
  ASSERT_OK(catalog.create_volume("disk", 15 * kTiB));
  proto::PoolCommand resize_of_release_0_5_0;
  proto::VolumeLayout& volume = *resize_of_release_0_5_0.add_volumes() = *catalog.get_state().find_volume("disk");
  grow_volume(volume, 18 * kTiB, {3 * kTiB});
  ASSERT_OK(catalog.commit_change(resize_of_release_0_5_0));
  const proto::VolumeLayout prefix = replication::find_addressable_prefix(volume).value();

  EXPECT_THAT(catalog.resize_volume("disk", 18 * kTiB), has_error(StatusCode::kResourceExhausted, "--capacity"));
  ASSERT_OK(catalog.set_capacity(21 * kTiB, 10));
  ASSERT_OK(catalog.resize_volume("disk", 18 * kTiB));
  const proto::VolumeLayout& repaired = *catalog.get_state().find_volume("disk");
  EXPECT_EQ(repaired.size_bytes(), 18 * kTiB);
  EXPECT_FALSE(replication::find_addressable_prefix(repaired));
  for (int index = 0; index < prefix.segments_size(); ++index) {
    EXPECT_EQ(repaired.segments(index).SerializeAsString(), prefix.segments(index).SerializeAsString());
  }
  EXPECT_OK(catalog.set_capacity(18 * kTiB, 9));
}

TEST(VolumeAllocation, OnePercentOfAVolumeSpansEveryShard) {
  for (const auto& [volume_bytes, shard_count] : {std::pair(512 * kMiB, 32U), std::pair(40 * kTiB, 1024U)}) {
    Catalog catalog(volume_bytes, shard_count);
    ASSERT_OK(catalog.create_volume("disk", volume_bytes));
    const proto::VolumeLayout& volume = *catalog.get_state().find_volume("disk");
    ASSERT_EQ(volume.segments_size(), 1);
    EXPECT_EQ(replication::list_shard_indices(volume.segments(0)).size(), shard_count);
    EXPECT_EQ(volume.stripe_blocks() * kBlockBytes, volume_bytes > kTiB ? kMiB : 64 * kKiB);
    EXPECT_LE(volume.stripe_blocks() * kBlockBytes * shard_count, volume_bytes / 100);
  }
}

TEST(VolumeAllocation, WholeCapacityStaysUsableAfterRandomChanges) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    uint64_t capacity_bytes = (256 + random.draw_below(1 << (8 + seed / 2 % 20))) * kBlockBytes;
    Catalog catalog(capacity_bytes, 1 + random.draw_below(20), 100, std::vector<double>(seed % 2 * 20, 1000));
    const ReplicatedState& state = catalog.get_state();
    for (int step = 0; step < 40; ++step) {
      const std::string name = fmt::format("volume-{}", random.draw_below(6));
      const uint64_t spare_blocks = (capacity_bytes - state.get_volume_bytes()) / kBlockBytes;
      const uint64_t added_bytes = (spare_blocks >> random.draw_below(8)) * kBlockBytes;
      const proto::VolumeLayout* volume = state.find_volume(name);
      if (added_bytes == 0) {
        capacity_bytes += (1 + random.draw_below(capacity_bytes / kBlockBytes)) * kBlockBytes;
        ASSERT_OK(catalog.set_capacity(capacity_bytes, 1 + random.draw_below(60)));
      } else if (volume == nullptr) {
        ASSERT_OK(catalog.create_volume(name, added_bytes));
      } else {
        ASSERT_OK(random.draw_bool(0.5) ? catalog.delete_volume(name)
                                        : catalog.resize_volume(name, volume->size_bytes() + added_bytes));
      }
      ASSERT_THAT(state.get_allocated_bytes(), testing::Pointwise(testing::Le(), state.get_plan().capacity_bytes()));
      ASSERT_LE(sum_capacity(state.get_plan()), capacity_bytes + state.get_shards().size() * kMiB);
    }
  }
}

constexpr uint64_t kWidePoolBytes = 40 * kTiB;
constexpr uint32_t kWideShardCount = 1280;

Catalog make_wide_catalog(uint64_t iops, double first_device_iops = 20000) {
  std::vector<double> device_iops(320, 20000);
  device_iops.front() = first_device_iops;
  return {kWidePoolBytes, kWideShardCount, iops, device_iops};
}

TEST(VolumeWidth, FollowsTheSizeOfTheVolume) {
  Catalog catalog = make_wide_catalog(6000);
  ASSERT_OK(catalog.create_volume("small", 42 * kGiB));
  ASSERT_OK(catalog.create_volume("second", 42 * kGiB));
  EXPECT_EQ(catalog.list_shards("small").size(), 8);
  EXPECT_THAT(catalog.list_shards("second"), Each(testing::Not(testing::AnyOfArray(catalog.list_shards("small")))));
  ASSERT_OK(catalog.create_volume("large", kTiB));
  EXPECT_THAT(catalog.list_shards("large").size(), testing::AllOf(testing::Ge(64), testing::Le(80)));
  const std::vector<uint32_t> shard_indices = catalog.list_shards("small");
  ASSERT_OK(catalog.resize_volume("small", 84 * kGiB));
  EXPECT_EQ(catalog.list_shards("small"), shard_indices);
}

TEST(VolumeWidth, ServersOfEachVolumeCanCarryTheWholeTarget) {
  constexpr uint64_t kIops = 100'000;
  constexpr size_t kServerCount = 320;
  for (const double first_device_iops : {20000, 2000}) {
    Catalog catalog = make_wide_catalog(kIops, first_device_iops);
    for (int volume_index = 0; volume_index < 400; ++volume_index) {
      const std::string name = fmt::format("volume-{}", volume_index);
      ASSERT_OK(catalog.create_volume(name, kWidePoolBytes / 400 / kMiB * kMiB));
      std::vector<uint64_t> shard_bytes(kWideShardCount);
      const proto::VolumeLayout& volume = *catalog.get_state().find_volume(name);
      add_allocated_bytes(volume, shard_bytes);
      std::vector<double> server_iops(kServerCount);
      for (uint32_t index = 0; index < kWideShardCount; ++index)
        server_iops[index % kServerCount] += static_cast<double>(kIops * shard_bytes[index]) / volume.size_bytes();
      for (size_t index = 0; index < kServerCount; ++index) {
        // The last volumes must take the free space where it is.
        const double limit_iops =
            (volume_index < 390 ? 1.0 : 1.5) * kIops / kServerCount + 0.05 * (index == 0 ? first_device_iops : 20000);
        ASSERT_LE(server_iops[index], 1.01 * limit_iops) << name << " server_index=" << index;
      }
      if (volume_index < 200) ASSERT_LT(catalog.list_shards(name).size(), kWideShardCount / 4) << name;
    }
  }
}

TEST(VolumeWidth, LastVolumeFillsUnequalShardsWithFewSegments) {
  Random random(1);
  Catalog catalog = make_wide_catalog(6000);
  const ReplicatedState& state = catalog.get_state();
  size_t max_width = 0;
  for (int step = 0; step < 3000; ++step) {
    const std::string name = fmt::format("volume-{}", random.draw_below(1000));
    const uint64_t added_bytes = (1 + random.draw_below(40 * kGiB / kBlockBytes)) * kBlockBytes;
    if (const proto::VolumeLayout* volume = state.find_volume(name); volume == nullptr) {
      ASSERT_OK(catalog.create_volume(name, added_bytes));
      max_width = std::max(max_width, catalog.list_shards(name).size());
    } else {
      ASSERT_OK(random.draw_bool(0.5) ? catalog.delete_volume(name)
                                      : catalog.resize_volume(name, volume->size_bytes() + added_bytes));
    }
  }
  EXPECT_LE(max_width, 32);
  ASSERT_OK(catalog.create_volume("rest", kWidePoolBytes - state.get_volume_bytes()));
  EXPECT_EQ(state.get_volume_bytes(), kWidePoolBytes);
  EXPECT_THAT(state.get_allocated_bytes(), testing::Pointwise(testing::Le(), state.get_plan().capacity_bytes()));
  EXPECT_LE(sum_capacity(state.get_plan()), kWidePoolBytes + kWideShardCount * kMiB);
  EXPECT_LE(state.find_volume("rest")->segments_size(), 20);
}

TEST(VolumeAllocation, LastStripeOnAFullShardGrowsOnlyWithItsGrant) {
  Catalog catalog(8 * kMiB, 2);
  ASSERT_OK(catalog.create_volume("small", kBlockBytes));
  ASSERT_OK(catalog.create_volume("deleted", 64 * kKiB));
  proto::CreateVolumeRequest creation;
  creation.set_name("rest");
  creation.set_size_bytes(8 * kMiB - catalog.get_state().get_volume_bytes());
  ASSERT_OK(catalog.commit_change(make_command(catalog.get_state(), creation, /*can_raise_grants=*/false)));
  EXPECT_EQ(sum_capacity(catalog.get_state().get_plan()), 8 * kMiB);
  ASSERT_OK(catalog.delete_volume("deleted"));
  proto::ResizeVolumeRequest resize;
  resize.set_name("small");
  resize.set_size_bytes(64 * kKiB);
  EXPECT_THAT(make_command(catalog.get_state(), resize, /*can_raise_grants=*/false),
              has_error(StatusCode::kResourceExhausted, "--capacity"));
  // Only new shards would get any of this capacity.
  ASSERT_OK(catalog.set_capacity(24 * kMiB, 12));
  resize.set_size_bytes(24 * kMiB - creation.size_bytes() - 64 * kKiB);
  EXPECT_OK(make_command(catalog.get_state(), resize, /*can_raise_grants=*/false));
}

TEST(VolumeRequests, RefusalsNameTheCause) {
  Catalog catalog(8 * kMiB, 2);
  ASSERT_OK(catalog.create_volume("disk", 6 * kMiB));
  EXPECT_THAT(catalog.create_volume("disk", kMiB), has_error(StatusCode::kAlreadyExists, "db/disk"));
  EXPECT_THAT(catalog.create_volume("other", 3 * kMiB), has_error(StatusCode::kResourceExhausted, "has 2 MiB"));
  EXPECT_THAT(catalog.create_volume("a/b", kMiB), has_error(StatusCode::kInvalidArgument));
  EXPECT_THAT(catalog.create_volume("other", 0), has_error(StatusCode::kInvalidArgument, "--size"));
  EXPECT_THAT(catalog.create_volume("other", UINT64_MAX), has_error(StatusCode::kInvalidArgument, "--size"));
  EXPECT_THAT(catalog.resize_volume("disk", kMiB), has_error(StatusCode::kFailedPrecondition, "cannot shrink"));
  EXPECT_THAT(catalog.delete_volume("other"), has_error(StatusCode::kNotFound, "db/other"));
  EXPECT_THAT(catalog.set_capacity(4 * kMiB, 2), has_error(StatusCode::kFailedPrecondition, "delete a volume"));
}

TEST(VolumeRequests, RetriedDeletionSparesANewVolumeWithTheSameName) {
  Catalog catalog(8 * kMiB, 2);
  ASSERT_OK(catalog.create_volume("disk", kMiB, 1));
  ASSERT_OK(catalog.delete_volume("disk", 2));
  ASSERT_OK(catalog.create_volume("disk", kMiB, 3));
  EXPECT_OK(catalog.create_volume("disk", kMiB, 3));
  EXPECT_OK(catalog.delete_volume("disk", 2));
  EXPECT_EQ(catalog.get_state().find_volume("disk")->volume_id(), 2);
}

TEST(TargetValidation, NamesTheFlag) {
  proto::PoolTarget target;
  EXPECT_THAT(validate_target(target), has_error(StatusCode::kInvalidArgument, "--capacity"));
  target.set_capacity_bytes(kGiB);
  target.set_iops(100);
  target.set_p99_us(1000);
  target.set_copies(6);
  EXPECT_THAT(validate_target(target),
              has_error(StatusCode::kInvalidArgument, "--copies must be from 1 to 5, but is 6"));
  target.set_copies(5);
  EXPECT_OK(validate_target(target));
}

}  // namespace
}  // namespace fedpool::pool
