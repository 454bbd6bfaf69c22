#include "replication/commit_state.h"

#include <algorithm>
#include <utility>

#include "replication/wire.h"

namespace fedpool::replication {

bool CommitState::is_void(Version version) const {
  const auto seal = std::ranges::lower_bound(seals_, version, {}, &VersionRange::through);
  return seal != seals_.end() && seal->contains(version);
}

void CommitState::add_seal(VersionRange seal) {
  seals_.push_back(seal);
  normalize_seals();
}

void CommitState::drop_seals(Version floor) {
  seal_floor_ = std::max(seal_floor_, floor);
  normalize_seals();
}

void CommitState::merge(const proto::CommitState& other) {
  advance_watermark(decode_object<Version>(to_bytes(other.watermark())));
  mark_incomplete(decode_object<Version>(to_bytes(other.incomplete_through())));
  mark_complete(decode_object<Version>(to_bytes(other.complete_through())));
  std::ranges::copy(decode_array<std::vector<VersionRange>>(to_bytes(other.seals())), std::back_inserter(seals_));
  drop_seals(decode_object<Version>(to_bytes(other.seal_floor())));
}

proto::CommitState CommitState::to_message() const {
  proto::CommitState message;
  *message.mutable_watermark() = to_text(get_object_bytes(watermark_));
  *message.mutable_seal_floor() = to_text(get_object_bytes(seal_floor_));
  *message.mutable_seals() = to_text(get_array_bytes(seals_));
  *message.mutable_incomplete_through() = to_text(get_object_bytes(incomplete_through_));
  *message.mutable_complete_through() = to_text(get_object_bytes(complete_through_));
  return message;
}

void CommitState::normalize_seals() {
  std::ranges::sort(seals_);
  for (VersionRange seal : std::exchange(seals_, {})) {
    seal.after = std::max(seal.after, seal_floor_);
    if (seal.through <= seal.after) continue;
    if (!seals_.empty() && seal.after <= seals_.back().through) {
      seals_.back().through = std::max(seals_.back().through, seal.through);
    } else {
      seals_.push_back(seal);
    }
  }
}

}  // namespace fedpool::replication
