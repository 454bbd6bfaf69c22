#include "admin/previous_credential.h"

#include "runtime/condition.h"

namespace fedpool::admin {

PreviousCredential::PreviousCredential(Runtime& runtime, membership::FleetClient& fleet,
                                       const rpc::ClusterSecret& secret)
    : secret_(secret), key_(secret.get_primary_key()), subject_(secret.get_subject()) {
  if (subject_) tasks_.spawn(follow_rotations(runtime, fleet));
}

const rpc::SecretKey* PreviousCredential::find_key() const {
  return subject_ && subject_ == secret_.get_subject() && key_ != secret_.get_primary_key() ? &key_ : nullptr;
}

Task<> PreviousCredential::follow_rotations(Runtime& runtime, membership::FleetClient& fleet) {
  constexpr Duration kPollInterval = 1s;
  std::set<uint32_t> rotation;  // The fingerprints of the two secrets.
  for (;; co_await sleep_for(runtime, kPollInterval)) {
    if (find_key() != nullptr) {
      const auto record = co_await fleet.get_cluster_record();
      if (!record.ok()) continue;
      const std::set<uint32_t> accepted(record->secret_fingerprints().begin(), record->secret_fingerprints().end());
      if (rotation.empty()) rotation = accepted;
      if (!accepted.empty() && accepted == rotation) continue;
    }
    rotation.clear();
    key_ = secret_.get_primary_key();
    subject_ = secret_.get_subject();
  }
}

}  // namespace fedpool::admin
