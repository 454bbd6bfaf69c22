#include "membership/view_storage.h"

#include "base/log.h"

namespace fedpool::membership {
namespace {

constexpr size_t kSavedSampleSize = 256;  // Over all other racks.
constexpr int kMaxDelayCount = 10;
constexpr Duration kSaveTimeout = 3s;
constexpr Duration kRetryInterval = 30s;

}  // namespace

Status ViewStorage::load_view() {
  for (const Entry* entry : {&cluster_, &racks_}) {
    const std::optional<std::string> value = metadata_.get_metadata(entry->key);
    if (!value) continue;
    proto::GossipState state;
    if (!state.ParseFromString(*value))
      return absl::DataLossError(fmt::format("metadata key={} is malformed", entry->key));
    // The records of this server's previous run are obsolete.
    *state.mutable_sender() = view_.get_own_record();
    for (proto::ServerRecord& record : *state.mutable_records()) {
      if (get_server_id(record) == view_.get_own_id()) record = state.sender();
    }
    FEDPOOL_RETURN_IF_ERROR(view_.merge_state(state, FleetView::Rotation::kKeepSample));
  }
  return absl::OkStatus();
}

void ViewStorage::schedule_save(Entry& entry) {
  entry.is_dirty = true;
  if (entry.writer.is_empty()) entry.writer.spawn(save_entry(entry));
}

Task<> ViewStorage::save_entry(Entry& entry) {
  while (entry.is_dirty) {
    for (int delay_count = 0; entry.is_dirty && delay_count < kMaxDelayCount; ++delay_count) {
      entry.is_dirty = false;
      co_await sleep_for(runtime_, entry.delay);
    }
    entry.is_dirty = false;
    const Status status = co_await commit_entry(entry);
    if (status.ok()) continue;
    log_warning("cannot save metadata key={}: {}", entry.key, get_message(status));
    entry.is_dirty = true;
    co_await sleep_for(runtime_, kRetryInterval);
  }
  saved_.notify_all();
}

Task<Status> ViewStorage::wait_for_cluster_save() {
  const TimePoint deadline = runtime_.get_time() + kSaveTimeout;
  while (!cluster_.writer.is_empty()) {
    if (!co_await saved_.wait_until(deadline))
      co_return absl::DeadlineExceededError("the server cannot save the cluster state");
  }
  co_return absl::OkStatus();
}

std::string ViewStorage::encode_entry(const Entry& entry) const {
  proto::GossipState state;
  state.set_time(view_.get_time());
  if (&entry == &cluster_) {
    view_.get_cluster().write_content(state);
  } else {
    view_.write_racks(state, divide_rounding_up(kSavedSampleSize, view_.get_racks().size()), view_.get_own_rack_name());
  }
  return state.SerializeAsString();
}

}  // namespace fedpool::membership
