#pragma once

#include "store/format/superblock.h"

// The label at the start of a log device ties it to one run of one store, by that run's journal key.

namespace fedpool::store {

// Returns whether `log_device` has a label, also a corrupt one.
Task<Result<bool>> has_log_label(Device& log_device);

// Checks that `log_device`, which may be null, is the one that the store with `superblock` has last used, or that it is
// unused if the store has none. Only reads. Fails as open_store() does.
Task<Status> check_log_device(Device* log_device, const Superblock& superblock);

// Writes `superblock`, which has a new journal key, and the label, so that both match after a crash at any point.
// `previous` is the superblock that was read from the data device, if any.
Task<Status> write_labels(Device& data_device, Device* log_device, Superblock& superblock,
                          std::optional<Superblock> previous);

}  // namespace fedpool::store
