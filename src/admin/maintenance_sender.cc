#include "admin/maintenance_sender.h"

#include "membership/server_record.h"
#include "rpc/hedged_call.h"
#include "runtime/parallel.h"

namespace fedpool::admin {
namespace {

using ServerRecords = MaintenanceSender::ServerRecords;

constexpr rpc::HedgeOptions kRackOptions = {.delay = 200ms, .timeout = 5s};

std::vector<std::vector<Address>> list_live_addresses_by_rack(const ServerRecords& servers) {
  std::map<std::string_view, size_t> index_by_rack;
  std::vector<std::vector<Address>> racks;
  for (const proto::ServerRecord& record : servers) {
    if (!membership::is_alive(record) || record.offer().disk_condition() == proto::DISK_CONDITION_STALLED) continue;
    const auto [entry, is_new] = index_by_rack.try_emplace(record.server().rack(), racks.size());
    (is_new ? racks.emplace_back() : racks[entry->second]).push_back(record.server().address());
  }
  return racks;
}

}  // namespace

Task<Status> MaintenanceSender::fetch_windows() {
  const Status status = co_await send_request("", {}, 0s);
  previous_schedule_ = schedule_;
  co_return status;
}

Task<Status> MaintenanceSender::set_new_windows(Duration duration) {
  const ServerRecords servers = list_new_servers();
  return send_request(servers.size() == selected_.size() ? rack_ : "", servers, duration);
}

Task<> MaintenanceSender::restore_windows() {
  std::map<uint64_t, ServerRecords> servers_by_end_time;
  const uint64_t now = clock_.get_time();
  for (const proto::ServerRecord& record : selected_)
    servers_by_end_time[now + previous_schedule_.get_remaining_ms(record.server(), now)].push_back(record);
  for (const auto& [end_time, servers] : servers_by_end_time) {
    const std::chrono::milliseconds duration(end_time - std::min(end_time, clock_.get_time()));
    const std::string rack = servers.size() == selected_.size() ? rack_ : "";
    (co_await send_request(rack, servers, duration)).IgnoreError();
  }
}

ServerRecords MaintenanceSender::list_new_servers() const {
  ServerRecords servers = selected_;
  std::erase_if(servers, [&](const proto::ServerRecord& record) {
    return previous_schedule_.get_remaining_ms(record.server(), clock_.get_time()) > 0;
  });
  return servers;
}

std::set<uint64_t> MaintenanceSender::list_maintained_ids() const {
  std::set<uint64_t> server_ids;
  for (const proto::ServerRecord& record : servers_) {
    if (schedule_.get_remaining_ms(record.server(), clock_.get_time()) > 0)
      server_ids.insert(record.server().server_id());
  }
  return server_ids;
}

Task<Status> MaintenanceSender::send_request(std::string rack, ServerRecords servers, Duration duration) {
  proto::SetMaintenanceRequest request;
  request.set_rack(rack);
  request.set_duration_ms(duration / 1ms);
  if (has_cluster_time_) request.set_start_time(schedule_.get_next_start_time(clock_.get_time()));
  for (const proto::ServerRecord& record : servers) {
    if (record.server().rack() != rack) request.add_server_ids(record.server().server_id());
  }
  const std::vector<std::vector<Address>> racks = list_live_addresses_by_rack(servers_);
  Status status;
  co_await run_in_parallel(runtime_, racks.size(), racks.size(), [&](size_t index) -> Task<> {
    const auto response = co_await rpc::call_any(runtime_, endpoint_, racks[index], request, kRackOptions);
    status.Update(response.status());
    if (!response.ok()) co_return;
    for (const proto::MaintenanceWindow& window : response->windows()) schedule_.merge_window(window);
    clock_.advance_to(response->time());
    has_cluster_time_ = true;
  });
  co_return status;
}

}  // namespace fedpool::admin
