#include "simulation/runtime/device.h"

namespace fedpool::simulation {
namespace {

constexpr size_t kSectorBytes = 512;

Status make_io_error(std::string_view operation) {
  return absl::InternalError(fmt::format("simulated device {} failed: input/output error", operation));
}

}  // namespace

struct SimulatedDevice::Operation {
  explicit Operation(Scheduler& scheduler) : completed(scheduler) {}

  uint64_t offset = 0;
  Buffer data;
  std::optional<Durability> write_durability;
  uint64_t last_synced_sequence = 0;
  Status status;
  std::optional<Timer> completion_timer;
  Condition completed;
};

SimulatedDevice::SimulatedDevice(SimulatedProcess& process, DeviceOptions options)
    : process_(process), simulation_(process.get_simulation()), options_(options) {
  process.get_resources().push_back(*this);
}

SimulatedDevice::~SimulatedDevice() { abandon_operations(); }

Task<Result<Buffer>> SimulatedDevice::read(uint64_t offset, size_t length) {
  check_range(offset, length);
  ++counters_.read_count;
  counters_.read_bytes += length;
  counters_.read_units += count_io_units(length);
  const auto operation = start_operation(&SimulatedDevice::apply_read);
  operation->offset = offset;
  operation->data = Buffer::allocate(length);
  co_await operation->completed.wait();
  FEDPOOL_CO_RETURN_IF_ERROR(operation->status);
  co_return std::move(operation->data);
}

Task<Status> SimulatedDevice::write(uint64_t offset, Buffer data, Durability durability) {
  check_range(offset, data.size());
  FEDPOOL_CHECK(reinterpret_cast<uintptr_t>(data.data()) % kBlockBytes == 0,
                "the buffer written at offset={} is not aligned for direct I/O", offset);
  ++counters_.write_count;
  counters_.written_bytes += data.size();
  counters_.write_units += count_io_units(data.size());
  const auto operation = start_operation(&SimulatedDevice::apply_write);
  operation->offset = offset;
  operation->data = std::move(data);
  operation->write_durability = durability;
  co_await operation->completed.wait();
  co_return operation->status;
}

Task<Status> SimulatedDevice::sync() {
  ++counters_.sync_count;
  const auto operation = start_operation(&SimulatedDevice::apply_sync);
  operation->last_synced_sequence = cached_write_count_;
  co_await operation->completed.wait();
  co_return operation->status;
}

void SimulatedDevice::set_stalled(bool is_stalled) {
  is_stalled_ = is_stalled;
  for (const auto& operation : operations_) schedule_completion(*operation);
}

void SimulatedDevice::corrupt_bytes(uint64_t offset, uint64_t length) {
  const uint64_t byte_offset = offset + simulation_.get_random().draw_below(length);
  const auto mask = static_cast<uint8_t>(1U << simulation_.get_random().draw_below(8));
  uint8_t byte = 0;
  durable_image_.read_bytes(byte_offset, {&byte, 1});
  byte ^= mask;
  durable_image_.write_bytes(byte_offset, {&byte, 1});
  erase_failed_writes(byte_offset - byte_offset % kBlockBytes, kBlockBytes);
  const auto [first, last] = cache_.equal_range(byte_offset - byte_offset % kBlockBytes);
  std::for_each(first, last, [&](auto& entry) { entry.second.block.data()[byte_offset % kBlockBytes] ^= mask; });
}

void SimulatedDevice::restore_image(DiskImage image) {
  abandon_operations();
  cache_.clear();
  failed_writes_.clear();
  unreadable_offsets_.clear();
  durable_image_ = std::move(image);
}

void SimulatedDevice::handle_crash(CrashKind kind) {
  for (const auto& operation : operations_) {
    if (operation->write_durability && (kind == CrashKind::kPowerLoss || simulation_.get_random().draw_bool(0.5))) {
      add_to_cache(operation->offset, operation->data);
    }
  }
  abandon_operations();
  if (kind != CrashKind::kPowerLoss) return;
  flush_cache(cached_write_count_, draw_survival_probability());
  failed_writes_.clear();
}

void SimulatedDevice::check_range(uint64_t offset, size_t length) const {
  FEDPOOL_CHECK(offset % kBlockBytes == 0 && length % kBlockBytes == 0 && length <= options_.size_bytes &&
                    offset <= options_.size_bytes - length,
                "offset={} length={} is misaligned or exceeds size_bytes={}", offset, length, options_.size_bytes);
}

std::shared_ptr<SimulatedDevice::Operation> SimulatedDevice::start_operation(
    Status (SimulatedDevice::*apply)(Operation&)) {
  // A destructor that runs after a crash must not reach the disk.
  if (process_.is_crashed()) return std::make_shared<Operation>(process_);
  const auto position = operations_.insert(operations_.end(), std::make_shared<Operation>(process_));
  (*position)->completion_timer.emplace(simulation_, [this, position, apply] {
    Operation& operation = **position;
    simulation_.record_event(operation.offset);
    operation.status = (this->*apply)(operation);
    operation.completed.notify_all();
    operations_.erase(position);
  });
  schedule_completion(**position);
  return *position;
}

void SimulatedDevice::schedule_completion(Operation& operation) {
  if (is_stalled_) {
    operation.completion_timer->cancel();
  } else {
    operation.completion_timer->start_after(simulation_.draw_duration(options_.min_latency, options_.max_latency));
  }
}

void SimulatedDevice::abandon_operations() {
  for (const auto& operation : operations_) operation->completion_timer.reset();
  operations_.clear();
}

Status SimulatedDevice::apply_read(Operation& operation) {
  if (options_.fails_reads) return make_io_error("read");
  if (unreadable_offsets_.lower_bound(operation.offset) !=
      unreadable_offsets_.lower_bound(operation.offset + operation.data.size())) {
    return {make_io_error("read").code(), "unrecovered medium error"};
  }
  uint8_t* const output = operation.data.data();
  durable_image_.read_bytes(operation.offset, {output, operation.data.size()});
  std::for_each(failed_writes_.lower_bound(operation.offset),
                failed_writes_.lower_bound(operation.offset + operation.data.size()),
                [&](const auto& entry) { std::ranges::copy(entry.second, output + (entry.first - operation.offset)); });
  std::for_each(cache_.lower_bound(operation.offset), cache_.lower_bound(operation.offset + operation.data.size()),
                [&](const auto& entry) {
                  std::copy_n(entry.second.block.data(), kBlockBytes, output + (entry.first - operation.offset));
                });
  return absl::OkStatus();
}

Status SimulatedDevice::apply_write(Operation& operation) {
  const Buffer data = std::exchange(operation.data, {});
  const bool is_durable = operation.write_durability == Durability::kOnCompletion;
  if (options_.fails_writes || (is_durable && options_.fails_syncs)) {
    write_partially(operation.offset, data, draw_survival_probability());
    if (!options_.fails_writes) add_failed_write(operation.offset, data);
    return make_io_error("write");
  }
  unreadable_offsets_.erase(unreadable_offsets_.lower_bound(operation.offset),
                            unreadable_offsets_.lower_bound(operation.offset + data.size()));
  if (is_durable) {
    cache_.erase(cache_.lower_bound(operation.offset), cache_.lower_bound(operation.offset + data.size()));
    erase_failed_writes(operation.offset, data.size());
    durable_image_.write_bytes(operation.offset, data);
  } else {
    add_to_cache(operation.offset, data);
  }
  return absl::OkStatus();
}

Status SimulatedDevice::apply_sync(Operation& operation) {
  for (const auto& [offset, write] : cache_) {
    if (write.sequence > operation.last_synced_sequence) continue;
    erase_failed_writes(offset, kBlockBytes);
    if (options_.fails_syncs) add_failed_write(offset, write.block);
  }
  flush_cache(operation.last_synced_sequence, options_.fails_syncs ? draw_survival_probability() : 1);
  return options_.fails_syncs ? make_io_error("sync") : absl::OkStatus();
}

void SimulatedDevice::add_to_cache(uint64_t offset, const Buffer& data) {
  const Buffer copy = Buffer::copy_from(data);
  ++cached_write_count_;
  for (size_t position = 0; position < copy.size(); position += kBlockBytes) {
    cache_.insert({offset + position, {cached_write_count_, copy.get_slice(position, kBlockBytes)}});
  }
}

void SimulatedDevice::add_failed_write(uint64_t offset, const Buffer& data) {
  for (size_t position = 0; position < data.size() && options_.caches_failed_syncs; position += kBlockBytes) {
    failed_writes_[offset + position] = Buffer::copy_from(data.get_slice(position, kBlockBytes));
  }
}

void SimulatedDevice::erase_failed_writes(uint64_t offset, uint64_t length) {
  failed_writes_.erase(failed_writes_.lower_bound(offset), failed_writes_.lower_bound(offset + length));
}

void SimulatedDevice::flush_cache(uint64_t last_sequence, double survival_probability) {
  absl::erase_if(cache_, [&](const auto& entry) {
    if (entry.second.sequence > last_sequence) return false;
    write_partially(entry.first, entry.second.block, survival_probability);
    return true;
  });
}

double SimulatedDevice::draw_survival_probability() {
  constexpr std::array kProbabilities{0.0, 0.2, 0.5, 0.5, 0.9, 1.0};
  return kProbabilities.at(simulation_.get_random().draw_below(kProbabilities.size()));
}

// Each block survives whole with survival_probability; of the others, that same fraction is torn.
void SimulatedDevice::write_partially(uint64_t offset, ByteSpan data, double survival_probability) {
  Random& random = simulation_.get_random();
  for (size_t block_start = 0; block_start < data.size(); block_start += kBlockBytes) {
    if (survival_probability == 1 || random.draw_bool(survival_probability)) {
      durable_image_.write_bytes(offset + block_start, data.subspan(block_start, kBlockBytes));
    } else if (random.draw_bool(survival_probability)) {
      for (size_t start = block_start; start < block_start + kBlockBytes; start += kSectorBytes) {
        if (random.draw_bool(0.5)) durable_image_.write_bytes(offset + start, data.subspan(start, kSectorBytes));
      }
    }
  }
}

}  // namespace fedpool::simulation
