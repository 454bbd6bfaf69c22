#include "membership/view_storage.h"

#include "base/log.h"
#include "rpc/endpoint.h"
#include "runtime/parallel.h"

namespace fedpool::membership {
namespace {

constexpr std::string_view kRemovedPrefix = "membership/removed/";
constexpr int kMaxDelayCount = 10;
constexpr Duration kRetryInterval = 30s;
constexpr Duration kClockSaveInterval = 1min;

}  // namespace

Status ViewStorage::load_view() {
  for (const auto& [key, value] : metadata_.list_metadata(kRemovedPrefix)) {
    proto::RemovedBucket bucket;
    if (!bucket.ParseFromString(value)) return absl::DataLossError(fmt::format("metadata key={} is malformed", key));
    for (const uint64_t id : bucket.fenced_server_ids()) view_.remove_server(ServerId{id}, RemovalState::kFenced);
    for (const uint64_t id : bucket.unfenced_server_ids()) view_.remove_server(ServerId{id}, RemovalState::kRemoved);
  }
  for (const auto& [index, bucket] : view_.get_cluster().get_removed_servers().get_buckets()) {
    saved_bucket_checksums_[index] = bucket.checksum;
  }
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
  schedule_clock_save();
  return absl::OkStatus();
}

void ViewStorage::schedule_clock_save() {
  const uint64_t now = view_.get_time();
  const std::vector<proto::MaintenanceWindow> windows = view_.get_cluster().get_maintenance().list_open_windows(now);
  if (windows.empty()) return;
  const uint64_t end_time = std::ranges::min(windows, {}, &proto::MaintenanceWindow::end_time).end_time();
  clock_timer_.start_after(std::min<Duration>(kClockSaveInterval, std::chrono::milliseconds(end_time - now)));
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
  const TimePoint deadline = runtime_.get_time() + rpc::kCallTimeout;
  while (!cluster_.writer.is_empty()) {
    if (!co_await saved_.wait_until(deadline))
      co_return absl::DeadlineExceededError("the server cannot save the cluster state");
  }
  co_return absl::OkStatus();
}

Task<Status> ViewStorage::commit_entry(const Entry& entry) {
  // These come first, because on a disk of an earlier version the entry holds the removed servers.
  if (&entry == &cluster_) FEDPOOL_CO_RETURN_IF_ERROR(co_await commit_removed_servers());
  schedule_clock_save();
  std::vector<store::MetadataChange> changes = {{entry.key, encode_entry(entry)}};
  co_return co_await metadata_.commit_metadata(std::move(changes));
}

Task<Status> ViewStorage::commit_removed_servers() {
  const auto& buckets = view_.get_cluster().get_removed_servers().get_buckets();
  std::vector<size_t> indices;
  for (const auto& [index, bucket] : buckets) {
    if (bucket.checksum != saved_bucket_checksums_[index]) indices.push_back(index);
  }
  co_return co_await run_until_failure(runtime_, indices.size(), indices.size(), [&](size_t offset) -> Task<Status> {
    const size_t index = indices[offset];
    const uint64_t checksum = buckets.at(index).checksum;
    proto::RemovedBucket message;
    for (const auto& [server_id, state] : buckets.at(index).states) {
      (state == RemovalState::kFenced ? message.mutable_fenced_server_ids() : message.mutable_unfenced_server_ids())
          ->Add(to_number(server_id));
    }
    std::vector<store::MetadataChange> changes = {
        {fmt::format("{}{}", kRemovedPrefix, index), message.SerializeAsString()}};
    FEDPOOL_CO_RETURN_IF_ERROR(co_await metadata_.commit_metadata(std::move(changes)));
    saved_bucket_checksums_[index] = checksum;
    co_return absl::OkStatus();
  });
}

std::string ViewStorage::encode_entry(const Entry& entry) const {
  proto::GossipState state;
  state.set_time(view_.get_time());
  if (&entry == &cluster_) {
    view_.get_cluster().write_content(state);
  } else {
    view_.write_racks(state, view_.get_saved_sample_limit(), view_.get_own_rack_name());
  }
  return state.SerializeAsString();
}

}  // namespace fedpool::membership
