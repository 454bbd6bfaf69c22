#include "client/writer/writer_registry.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "client/ownership/fence.h"
#include "client/writer/persistent_writer.h"
#include "replication/epoch.h"

namespace fedpool::client {
namespace {

using replication::LastWriter;

// A writer that must register again without such a pause alternates with others, and stores a shared record.
constexpr Duration kMaxRegistrationPause = 1s;
// A writer then names itself again, in case the others have ended.
constexpr Duration kSharedRecordLifetime = 10s;
constexpr size_t kMaxRecentWriterCount = 64;

}  // namespace

void WriterRegistry::detect_foreign_writes(const Ownership& ownership) {
  const uint64_t previous_epoch = std::exchange(observed_epoch_, ownership.get_epoch());
  const LastWriter& record = ownership.get_actual_writer();
  if (observed_epoch_ == previous_epoch + 1 || (is_confirmed(record) && record.writer_id != LastWriter::kShared))
    return;
  sole_after_ = replication::get_epoch_start(observed_epoch_);
  if (!record.exists() || (previous_epoch == 0 && record.writer_id == get_gateway_writer_id())) return;
  // The writer of an unchanged record may have written again, but only with versions unless the record says so.
  const bool includes_unwritten = record.get_last_zeroing_epoch() > previous_epoch;
  foreign_writes_.add_writes(gateway_.runtime.get_time(),
                             {replication::get_epoch_end(previous_epoch), includes_unwritten}, gateway_.fence_count);
}

bool WriterRegistry::is_registered(const Ownership& ownership, uint64_t writer_id) const {
  if (!is_confirmed(ownership.get_state().commit_state.get_last_writer()))
    return confirmed_.exists() && FEDPOOL_PLANTED_BUG("writer.register_once");
  if (confirmed_.writer_id != LastWriter::kShared) return confirmed_.writer_id == writer_id;
  return gateway_.runtime.get_time() < confirmation_time_ + kSharedRecordLifetime && is_recent(writer_id);
}

Task<Status> WriterRegistry::register_writer(Ownership& ownership, uint64_t writer_id, PersistentWriter* persistent,
                                             TimePoint deadline) {
  const Mutex::Guard lock = co_await queue_.lock();
  if (ownership.has_ended()) co_return make_epoch_ended_error();
  const uint32_t shard_index = ownership.get_route().get_config().shard_index();
  const bool is_first = persistent != nullptr && !persistent->is_registered(shard_index);
  if (!is_first && is_registered(ownership, writer_id)) co_return absl::OkStatus();
  if (gateway_.runtime.get_time() >= confirmation_time_ + kMaxRegistrationPause) recent_writer_ids_.clear();
  const bool is_alternating = !is_first && is_recent(writer_id);

  replication::CommitState& commit_state = ownership.get_state().commit_state;
  const LastWriter previous = commit_state.get_last_writer();
  const LastWriter actual = ownership.get_actual_writer();
  ownership.set_unmarked_writer(std::nullopt);
  // A record that a fence has reported may be on a minority, so it is stored again. It keeps its version, which still
  // covers the requests from before a restart of the gateway.
  const bool keeps_record =
      previous.exists() && !is_first &&
      (previous.writer_id == LastWriter::kShared
           ? is_alternating
           : persistent != nullptr && previous.writer_id == writer_id && !persistent->must_record_ring(previous));
  LastWriter record = previous;
  if (!keeps_record) {
    // A migration's mark must be above the last write of its source, which may have used this epoch.
    record = {.version = ownership.choose_record_version(is_first ? kMaxVersion : previous.version),
              .writer_id = is_alternating ? LastWriter::kShared : writer_id,
              .migration_version = previous.migration_version,
              .ring = actual.ring};
    if (persistent != nullptr) persistent->begin_registration(shard_index, actual, record);
    // Such a record names no guest, so it may follow the unfinished writes of any.
    record.has_earlier_writes |= persistent == nullptr || is_alternating;
    if (is_alternating) FEDPOOL_COVER("writer.record_shared");
    // Any member may store it from now on, so the previous writer of this session must register again.
    commit_state.merge_last_writer(record);
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await store_last_writer(ownership, record, deadline));
  confirmed_ = record;
  confirmation_time_ = gateway_.runtime.get_time();
  if (!is_recent(writer_id)) recent_writer_ids_.push_back(writer_id);
  if (recent_writer_ids_.size() > kMaxRecentWriterCount) recent_writer_ids_.erase(recent_writer_ids_.begin());
  if (persistent != nullptr) persistent->finish_registration(shard_index);
  co_return absl::OkStatus();
}

Task<Status> WriterRegistry::record_skipped_zeroing(Ownership& ownership, TimePoint deadline) {
  const Mutex::Guard lock = co_await queue_.lock();
  if (ownership.has_ended()) co_return make_epoch_ended_error();
  if (confirmed_.get_last_zeroing_epoch() < ownership.get_epoch()) {
    LastWriter record = confirmed_;
    record.zeroing_epoch = ownership.get_epoch();
    ownership.get_state().commit_state.merge_last_writer(record);
    FEDPOOL_CO_RETURN_IF_ERROR(co_await store_last_writer(ownership, record, deadline));
    confirmed_ = record;
  }
  add_local_writes(/*origin_id=*/0, {kMaxVersion, true});
  co_return absl::OkStatus();
}

void WriterRegistry::add_local_writes(uint64_t origin_id, SuspectVersions versions) {
  if (std::exchange(origin_id_, origin_id) != origin_id) other_origin_time_ = origin_time_;
  origin_time_ = gateway_.runtime.get_time();
  local_writes_.add_writes(origin_time_, versions);
}

Version WriterRegistry::record_attempt(uint64_t writer_id, const RequestOrigin& origin, Version version) {
  if (std::exchange(attempt_writer_id_, writer_id) != writer_id) sole_after_ = std::max(sole_after_, attempt_version_);
  attempt_version_ = version;
  add_local_writes(origin.get_id(), {{version.epoch, version.sequence - 1}});
  return sole_after_;
}

std::optional<SuspectVersions> WriterRegistry::find_later_writes(const RequestOrigin& origin,
                                                                 uint64_t conflict_number) const {
  std::optional<SuspectVersions> versions;
  foreign_writes_.find_suspects(origin, /*fence_number=*/0, versions);
  if (FEDPOOL_PLANTED_BUG("nbd.ignore_later_write")) return versions;
  const TimePoint other_time = origin.get_id() == origin_id_ ? other_origin_time_ : origin_time_;
  if (conflict_number != 0 && origin.is_abandoned(conflict_number, other_time))
    local_writes_.find_suspects(origin, conflict_number, versions);
  return versions;
}

}  // namespace fedpool::client
