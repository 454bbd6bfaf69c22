#include "membership/rack_mirror.h"

namespace fedpool::membership {
namespace {

constexpr size_t kMirrorServerCount = 2;

bool has_same_totals(proto::RackSummary left, const proto::RackSummary& right) {
  left.set_time(right.time());
  return left.SerializeAsString() == right.SerializeAsString();
}

}  // namespace

void RackMirror::run_period() {
  if (!refreshes_.try_acquire(runtime_.get_time()) || !tasks_.is_empty()) return;
  tasks_.spawn(refresh_mirrors());
}

RecordPointers RackMirror::list_mirrored_records(const std::string& rack) const {
  RecordPointers records;
  const auto mirror = mirrors_.find(rack);
  if (mirror == mirrors_.end()) return records;
  for (const proto::ServerRecord& record : mirror->second.records()) {
    const proto::ServerRecord* known = view_.find_record(get_server_id(record));
    const bool has_moved = known != nullptr && known->server().rack() != rack && is_newer_record(*known, record);
    if (!has_moved && !view_.get_cluster().is_removed(get_server_id(record))) records.push_back(&record);
  }
  return records;
}

RecordPointers RackMirror::list_mirror_servers() const {
  RecordPointers servers;
  for (const auto& [server_id, record] : view_.get_own_rack().records) {
    if (is_alive(record)) servers.push_back(&record);
    if (servers.size() == 2 * kMirrorServerCount) break;
  }
  return servers;
}

bool RackMirror::is_mirror_server() const {
  RecordPointers servers = list_mirror_servers();
  servers.resize(std::min(servers.size(), kMirrorServerCount));
  return std::ranges::any_of(servers, [&](const auto* record) { return get_server_id(*record) == view_.get_own_id(); });
}

std::vector<std::string> RackMirror::list_assigned_racks() const {
  std::vector<std::string> names;
  if (!is_mirror_server()) return names;
  const FleetView::Racks& racks = view_.get_racks();
  auto entry = racks.find(view_.get_own_rack_name());
  for (size_t distance = 1; distance <= kMirrorRackCount && distance < racks.size(); ++distance) {
    entry = std::prev(entry == racks.begin() ? racks.end() : entry);
    if (entry->second.is_sampled()) names.push_back(entry->first);
  }
  return names;
}

Task<> RackMirror::refresh_mirrors() {
  const std::vector<std::string> names = list_assigned_racks();
  // The mirror of a silent rack cannot be fetched again, so it outlasts the assignment.
  std::erase_if(mirrors_, [&](const auto& item) {
    const Rack* rack = view_.find_rack(item.first);
    return rack == nullptr || (!rack->is_silent() && std::ranges::count(names, item.first) == 0);
  });
  for (const std::string& name : names) co_await refresh_mirror(name);
}

Task<> RackMirror::refresh_mirror(std::string name) {
  const Rack* rack = view_.find_rack(name);
  if (rack == nullptr) co_return;
  if (rack->is_silent()) {
    // Replaces removed servers in the sample, so that the rack stays known until its last server is removed.
    for (const proto::ServerRecord* record : list_mirrored_records(name)) view_.merge_record(*record);
    co_return;
  }
  const proto::ServerRecord* source = rack->draw_live_record(runtime_.get_random());
  if (source == nullptr || has_same_totals(mirrors_[name].summary(), rack->summary)) co_return;
  proto::ListRackRequest request;
  request.set_cluster_id(view_.get_cluster().get_record().cluster_id());
  request.set_rack(name);
  auto response = co_await endpoint_.call(source->server().address(), request);
  if (response.ok()) mirrors_[name] = *std::move(response);
}

}  // namespace fedpool::membership
