#pragma once

// An epoch is (config number, counter) in one integer. Members grant each epoch to one gateway only, and none of them
// forgets a grant within a config, because a restarted server needs a new config, its FenceMemory or a new generation.
// So an epoch has at most one owner. Its writes have sequences from 1.

#include <cstdint>

#include "store/extent.h"

namespace fedpool::replication {

inline constexpr uint64_t kMaxConfigNumber = UINT32_MAX;
inline constexpr uint64_t kMaxSequence = (uint64_t{1} << 40) - 1;

// Returns the epoch below every owned epoch of the config.
constexpr uint64_t get_base_epoch(uint64_t config_number) { return config_number << 32; }
constexpr uint64_t get_config_number(uint64_t epoch) { return epoch >> 32; }

// A generation is an aligned range of the epochs of one config.
inline constexpr uint64_t kEpochsPerGeneration = uint64_t{1} << 16;
constexpr uint64_t get_generation_start(uint64_t epoch) { return epoch - (epoch % kEpochsPerGeneration); }
constexpr uint64_t get_next_generation(uint64_t epoch) { return get_generation_start(epoch) + kEpochsPerGeneration; }
// A level is an aligned range of generations.
inline constexpr uint64_t kEpochsPerLevel = uint64_t{1} << 24;
constexpr uint64_t get_level_start(uint64_t epoch) { return epoch - (epoch % kEpochsPerLevel); }
// Whether members may skip to `epoch` under that config. Half of its epochs are left for changes of owner.
constexpr bool is_resumption_epoch(uint64_t epoch, uint64_t config_number) {
  return get_config_number(epoch) == config_number && epoch - get_base_epoch(config_number) <= UINT32_MAX / 2;
}

// The upper half of each generation is reserved for fences that count a read-only member, which may have forgotten a
// grant. Each of these epochs belongs to one replica, its arbiter, whose grant the fence needs.
inline constexpr uint64_t kMaxArbiterCount = 8;
constexpr bool is_read_only_epoch(uint64_t epoch) { return epoch % kEpochsPerGeneration >= kEpochsPerGeneration / 2; }
constexpr uint64_t get_next_read_only_epoch(uint64_t epoch, size_t arbiter_index) {
  uint64_t next = epoch - (epoch % kMaxArbiterCount) + arbiter_index;
  if (next <= epoch) next += kMaxArbiterCount;
  return is_read_only_epoch(next) ? next : get_generation_start(next) + (kEpochsPerGeneration / 2) + arbiter_index;
}
// Read-only fences use up epochs faster, and must not pass a level that the absent members have not seen.
constexpr bool is_below_read_only_limit(uint64_t epoch) { return epoch % kEpochsPerLevel < kEpochsPerLevel / 2; }
constexpr bool are_read_only_epochs_scarce(uint64_t epoch) {
  return is_below_read_only_limit(epoch) && epoch % kEpochsPerLevel >= kEpochsPerLevel / 4;
}

// Returns a version that is above those of all lower epochs and below those of `epoch`.
constexpr Version get_epoch_start(uint64_t epoch) { return {epoch, 0}; }
constexpr Version get_epoch_end(uint64_t epoch) { return {epoch, kMaxSequence}; }
constexpr Version get_next_version(Version version) { return {version.epoch, version.sequence + 1}; }
constexpr Version get_config_start(uint64_t config_number) { return get_epoch_start(get_base_epoch(config_number)); }

}  // namespace fedpool::replication
