#pragma once

#include <array>
#include <bitset>

#include "client/exclusive/claimant.h"
#include "client/writer/persistent_writer.h"
#include "vhost/protocol.h"

namespace fedpool::vhost {

// What the gateways know of a guest from the start of its driver until the next reset. It lies in the inflight region,
// which the front end keeps while it reconnects, but does not migrate. A new one is all zeros. The front end can change
// it at any time, so each value of each field must be harmless to other volumes.
struct GuestRecord {
  // 0.5.0 has only these two fields.
  std::array<char, 56> volume_id;  // Padded with zeros.
  uint64_t served_rollback_id;     // Volume::get_served_rollback_id() + 1, or 0 before the first successful request.

  uint64_t guest_id;  // Random, and above kNbdClaimantId.
  client::ClaimState claim_state;
  uint64_t has_stale_memory;  // After a rollback, or a migration that has missed writes to the guest's memory.
  uint64_t has_migrated;
  std::bitset<kMaxQueueCount> started_queues;
  std::array<uint64_t, client::PersistentWriter::kStateWordCount> writer_state;
};

// The size that the front end is told, as by 0.5.0. Its file is extended to hold a GuestRecord.
inline constexpr size_t kAnnouncedRegionBytes = sizeof(GuestRecord::volume_id) + sizeof(uint64_t);

}  // namespace fedpool::vhost
