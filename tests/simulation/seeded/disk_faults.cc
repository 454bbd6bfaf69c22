#include <absl/strings/match.h>

#include "base/log.h"
#include "base/test_hooks.h"
#include "runtime/parallel.h"
#include "simulation/seeded/convergence.h"
#include "simulation/seeded/fault.h"
#include "simulation/seeded/random_choices.h"
#include "store/format/geometry.h"
#include "unit/store/scrambled_image.h"

namespace fedpool::simulation {
namespace {

// Occupies the free space of a full disk. No grant has its identifier.
constexpr store::ObjectId kFiller{GrantId{1}, VolumeId{1}};

// Returns whether the fault model lets `server` lose data now, and if so records that it does.
bool try_damage_disk(RunContext& context, SimulatedServer& server) {
  if (context.scenario.allows_single_copy || context.renamed_server_names.contains(server.get_name())) return false;
  if (context.damaged_server != nullptr && context.damaged_server != &server &&
      (context.has_latent_corruption || !check_recovery(context).ok())) {
    return false;
  }
  log_info("damaging the disk of {}", server.get_name());
  context.damaged_server = &server;
  context.durability.record_disk_damage(server.get_name());
  return true;
}

SimulatedDevice& draw_device(const Fault& fault) {
  SimulatedDevice* log_device = fault.server.get_log_device();
  return log_device != nullptr && fault.context.random.draw_bool(0.5) ? *log_device : fault.server.get_device();
}

void erase_disk(RunContext& context, SimulatedServer& server) {
  server.crash(CrashKind::kPowerLoss);
  server.restore_disk({});
  context.durability.record_replacement(server.get_name(), false);
  context.erased_server_names.insert(server.get_name());
  context.has_latent_corruption = false;
}

// The log device becomes empty or that of another server, so that the server refuses to start until it is erased.
bool try_swap_log_device(RunContext& context, SimulatedServer& server) {
  const std::vector<SimulatedServer*> servers = context.list_servers();
  const SimulatedServer& other = *draw_element(context.random, servers);
  if (!try_record_corruption(context, server)) return false;
  FEDPOOL_COVER("disk.log_device_swapped");
  server.crash(CrashKind::kPowerLoss);
  server.get_log_device()->restore_image(&other == &server ? DiskImage() : other.copy_host().log_device);
  return true;
}

Task<> install_empty_disk(Fault fault) {
  const bool is_log_device = &draw_device(fault) == fault.server.get_log_device();
  if (!(is_log_device ? try_swap_log_device : try_erase_disk)(fault.context, fault.server)) co_return;
  co_await fault.wait_for_end();
  restart_server(fault.server);
}

Task<> install_old_disk(Fault fault) {
  RunContext& context = fault.context;
  DiskSnapshot snapshot(context, fault.server);
  co_await sleep_for(context.simulation, draw_log_uniform(context.random, 5ms, context.scenario.max_fault_duration));
  if (!snapshot.try_restore()) co_return;
  co_await fault.wait_for_end();
  restart_server(fault.server);
}

// The founder of a group, most often of the latest, returns as its only voter and may at first reach no other server.
Task<> install_sole_voter_disk(Fault fault) {
  RunContext& context = fault.context;
  const auto& images = context.cluster.get_log_monitor().get_sole_voter_images();
  const auto [server, group_id, image] =
      context.random.draw_bool(0.3) ? images.back() : draw_element(context.random, images);
  if (!DiskSnapshot(context, *server, image).try_restore()) co_return;
  restart_server(*server);
  if (context.random.draw_bool(0.3)) co_return;
  const PartitionId partition_id = context.cluster.get_network().isolate({&server->get_process()});
  co_await fault.wait_for_end();
  context.cluster.get_network().heal(partition_id);
}

enum class BlockDamage { kInvertedBit, kReadError };

template <BlockDamage kDamage>
Task<> corrupt_disk(Fault fault) {
  if (!try_record_corruption(fault.context, fault.server)) co_return;
  Random& random = fault.context.random;
  SimulatedDevice& device = draw_device(fault);
  const uint64_t data_address = &device == fault.server.get_log_device()
                                    ? store::kLogLabelCount
                                    : store::compute_geometry(device.get_size_bytes()).data.address;
  const uint64_t first_block = random.draw_bool(0.7) ? data_address : 0;
  const double probability = draw_value(random, {0.02, 0.3, 1.0});
  for (const uint64_t block : device.get_image().list_nonzero_blocks()) {
    if (block < first_block || !random.draw_bool(probability)) continue;
    if constexpr (kDamage == BlockDamage::kReadError) {
      device.make_block_unreadable(block * kBlockBytes);
    } else {
      device.corrupt_bytes(block * kBlockBytes, kBlockBytes);
    }
  }
}

template <bool DeviceOptions::* kFlag>
Task<> fail_operations(Fault fault) {
  bool& is_failing = draw_device(fault).get_options().*kFlag;
  is_failing = true;
  co_await fault.wait_for_end();
  is_failing = false;
}

Task<> fail_syncs(Fault fault) {
  for (SimulatedDevice* device : {&fault.server.get_device(), fault.server.get_log_device()}) {
    if (device != nullptr) device->get_options().caches_failed_syncs = fault.context.random.draw_bool(0.5);
  }
  co_await fail_operations<&DeviceOptions::fails_syncs>(fault);
}

Task<> stall_disk(Fault fault) {
  SimulatedDevice& device = draw_device(fault);
  device.set_stalled(true);
  co_await fault.wait_for_end();
  device.set_stalled(false);
}

Task<> slow_down_disk(Fault fault) {
  Duration& max_latency = draw_device(fault).get_options().max_latency;
  max_latency = draw_log_uniform(fault.context.random, 2ms, 500ms);
  co_await fault.wait_for_end();
  max_latency = fault.server.get_options().profile.latency;
}

// The writes of the host record fail and tear, or outlast their timeout. A server without its record is not trusted.
Task<> disturb_host_record(Fault fault) {
  constexpr Duration kMaxLatency = 3s;
  SimulatedDevice* device = fault.server.get_host_record_device();
  TimePoint& recovery_time = fault.context.host_record_recovery_times[fault.server.get_name()];
  if (device == nullptr || fault.context.scenario.trusts_host_records || recovery_time == TimePoint::max()) co_return;
  const DeviceOptions options = device->get_options();
  recovery_time = TimePoint::max();
  if (fault.context.random.draw_bool(0.5)) {
    device->get_options().fails_writes = true;
  } else {
    device->get_options().max_latency = kMaxLatency;
  }
  co_await fault.wait_for_end();
  device->get_options() = options;
  recovery_time = fault.context.simulation.get_time() + 2 * kMaxLatency;
}

Task<> delete_filler(store::Store& store) { (co_await store.discard_blocks(kFiller, kMaxVersion)).IgnoreError(); }

// Leaves `isolated_block_count` free blocks, of which no two are adjacent.
Task<> occupy_free_space(Fault fault, size_t isolated_block_count) {
  store::Store& store = fault.server.get_instance()->get_store();
  const Buffer zeros = Buffer::allocate_zeroed(store::kMaxTransferBlocks * kBlockBytes);
  const uint32_t checksum = compute_crc32c(zeros.get_slice(0, kBlockBytes));
  for (uint64_t first_block = 0, block_count = store::kMaxTransferBlocks; block_count > 0;) {
    const Status status = co_await store.write_blocks({.object_id = kFiller,
                                                       .blocks = {first_block, first_block + block_count},
                                                       .version = {1, 1},
                                                       .data = zeros.get_slice(0, block_count * kBlockBytes),
                                                       .checksums = BlockChecksums(block_count, checksum)});
    first_block += block_count;
    if (!status.ok()) block_count /= 2;
  }
  co_await run_in_parallel(
      fault.server.get_process(), isolated_block_count, isolated_block_count, [&](size_t index) -> Task<> {
        const BlockRange blocks{2 * index, 2 * index + 1};
        (co_await store.write_blocks({.object_id = kFiller, .blocks = blocks, .version = {1, 2}})).IgnoreError();
      });
  fault.context.fault_changed.notify_all();
  co_await sleep_for(fault.server.get_process(), fault.duration);
  co_await delete_filler(store);
}

Task<> fill_disk(Fault fault) {
  if (!fault.server.is_serving() || !fault.server.get_tasks().is_empty()) co_return;
  fault.server.get_tasks().spawn(occupy_free_space(fault, 0));
  while (!fault.server.get_tasks().is_empty()) co_await sleep_for(fault.context.simulation, 100ms);
}

// A store with only isolated free blocks packs its commit records into data blocks, and must recover them from there.
Task<> cut_power_of_fragmented_disk(Fault fault) {
  if (!fault.server.is_serving() || !fault.server.get_tasks().is_empty()) co_return;
  Random& random = fault.context.random;
  fault.duration += 1s;
  fault.server.get_tasks().spawn(occupy_free_space(fault, 1000));
  co_await sleep_for(fault.context.simulation, 300ms);
  fault.workload.start_burst(fault.gateway, 100, 0.7);
  co_await sleep_for(fault.context.simulation, draw_log_uniform(random, 10ms, 300ms));
  fault.server.crash(CrashKind::kPowerLoss);
  restart_server(fault.server);
}

// A crash or an old disk leaves the filler behind.
void maybe_delete_filler(SimulatedServer& server) {
  if (!server.is_serving() || !server.get_tasks().is_empty()) return;
  store::Store& store = server.get_instance()->get_store();
  if (!store.list_volumes(kFiller.grant_id).empty()) server.get_tasks().spawn(delete_filler(store));
}

}  // namespace

bool try_record_corruption(RunContext& context, SimulatedServer& server) {
  if (!try_damage_disk(context, server)) return false;
  FEDPOOL_COVER("disk.corrupted");
  context.durability.record_corruption(server.get_name());
  context.has_latent_corruption = true;
  context.corrupted_server_names.insert(server.get_name());
  return true;
}

void corrupt_tenant_blocks(RunContext& context, SimulatedServer& server, BlockRange blocks) {
  context.durability.record_corruption(server.get_name());
  context.corrupted_server_names.insert(server.get_name());
  SimulatedDevice& device = server.get_device();
  const DiskImage image = store::toggle_scrambling(device.get_image());
  for (const uint64_t address : image.list_nonzero_blocks()) {
    std::array<uint8_t, 8> prefix{};
    image.read_bytes(address * kBlockBytes, prefix);
    const std::optional<uint64_t> block = SectorCodec::find_block_index(prefix);
    if (block && blocks.overlaps({*block, *block + 1})) device.corrupt_bytes(address * kBlockBytes, kBlockBytes);
  }
}

bool try_erase_disk(RunContext& context, SimulatedServer& server) {
  if (!try_damage_disk(context, server)) return false;
  FEDPOOL_COVER("disk.erased");
  erase_disk(context, server);
  return true;
}

DiskSnapshot::DiskSnapshot(RunContext& context, SimulatedServer& server)
    : context_(context),
      server_(server),
      image_(server.copy_host()),
      time_(context.simulation.get_time()),
      is_corrupt_(context.has_latent_corruption && context.damaged_server == &server),
      may_be_unformatted_(server.get_instance() == nullptr) {}

DiskSnapshot::DiskSnapshot(RunContext& context, SimulatedServer& server, HostImage image)
    : context_(context),
      server_(server),
      image_(std::move(image)),
      is_corrupt_(context.corrupted_server_names.contains(server.get_name())),
      may_be_unformatted_(false) {}

// A record is written only if it has changed. Of the writes since the image, the second has a later position, and is
// complete once the third has started.
bool DiskSnapshot::may_match_host_record() const {
  return image_.host_record_device == nullptr ||
         image_.host_record_device->get_counters().write_count < image_.host_record_write_count + 3;
}

bool DiskSnapshot::try_restore(double host_probability) {
  const bool is_trusted = context_.scenario.trusts_host_records;
  // Assumption A2: a trusted disk keeps what it has synced since its record.
  if ((is_trusted && may_match_host_record()) || !try_damage_disk(context_, server_)) return false;
  FEDPOOL_COVER("disk.rolled_back");
  const bool restores_host = !is_trusted && context_.random.draw_bool(host_probability);
  const auto recovery_time = context_.host_record_recovery_times.find(server_.get_name());
  const bool has_record_failed =
      recovery_time != context_.host_record_recovery_times.end() && recovery_time->second >= time_;
  context_.rollbacks.push_back({.server = &server_,
                                .image_time = time_,
                                .time = context_.simulation.get_time(),
                                .is_host_restore = restores_host,
                                .has_record_failed = has_record_failed});
  context_.has_latent_corruption = is_corrupt_;
  if (may_be_unformatted_) context_.erased_server_names.insert(server_.get_name());
  server_.crash(!restores_host && context_.random.draw_bool(0.3) ? CrashKind::kKill : CrashKind::kPowerLoss);
  if (server_.get_log_device() != nullptr && context_.random.draw_bool(0.5) &&
      try_record_corruption(context_, server_)) {
    // Only one of the two devices is stale, so the blocks that are in the log or have left it may be corrupt.
    FEDPOOL_COVER("disk.one_device_stale");
    const auto present_device = context_.random.draw_bool(0.5) ? &HostImage::disk : &HostImage::log_device;
    image_.*present_device = server_.copy_host().*present_device;
  }
  if (restores_host) {
    FEDPOOL_COVER("disk.host_restored");
    log_info("restoring the host of {}", server_.get_name());
    server_.restore_host(image_);
  } else {
    server_.restore_disk(image_);
  }
  context_.durability.record_replacement(server_.get_name(),
                                         context_.corrupted_server_names.contains(server_.get_name()));
  return true;
}

Task<> supervise_servers(RunContext& context) {
  while (true) {
    co_await sleep_for(context.simulation, context.random.add_jitter(500ms));
    for (SimulatedServer* server : context.list_servers()) {
      maybe_delete_filler(*server);
      const Status& status = server->get_exit_status();
      if (status.ok() || !server->get_process().is_crashed()) continue;
      if (absl::IsInvalidArgument(status) && absl::StrContains(status.message(), "already has the name")) {
        FEDPOOL_COVER("declaration.duplicate_name_refused");
      } else if (get_message(status).find("simulated device") == std::string::npos) {
        FEDPOOL_CHECK(server == context.damaged_server, "unexpected exit: {}: {}", server->get_name(),
                      status.ToString());
        FEDPOOL_COVER("disk.replaced_after_corruption");
        erase_disk(context, *server);
      }
      server->start();
    }
  }
}

std::vector<FaultKind> list_disk_faults() {
  using enum FaultScope;
  return {
      {"empty_disk", kOneServer, install_empty_disk},
      {"old_disk", kOneServer, install_old_disk},
      {"sole_voter_disk", kOneServer, install_sole_voter_disk},
      {"corruption", kOneServer, corrupt_disk<BlockDamage::kInvertedBit>},
      {"unreadable_blocks", kOneServer, corrupt_disk<BlockDamage::kReadError>},
      {"failed_reads", kOneServer, fail_operations<&DeviceOptions::fails_reads>},
      {"failed_writes", kOneServer, fail_operations<&DeviceOptions::fails_writes>},
      {"failed_syncs", kOneServer, fail_syncs},
      {"stalled_disk", kOneServer, stall_disk},
      {"slow_disk", kOneServer, slow_down_disk},
      {"bad_system_disk", kOneServer, disturb_host_record},
      {"full_disk", kOneServer, fill_disk},
      {"fragmented_disk", kOneServer, cut_power_of_fragmented_disk},
  };
}

}  // namespace fedpool::simulation
