#include <fmt/format.h>

#include "admin/admin_client.h"
#include "membership/server_record.h"
#include "runtime/parallel.h"
#include "server/rollback_detector.pb.h"

namespace fedpool::admin {

Task<Status> AdminClient::confirm_servers(std::vector<std::string> server_names) {
  std::vector<proto::ServerRef> servers;
  for (const std::string& name : server_names) {
    Result<proto::ServerRef> server = co_await resolver_.find_running_server(name);
    FEDPOOL_CO_RETURN_IF_ERROR(server.status());
    servers.push_back(*std::move(server));
  }
  co_return co_await send_confirmations(std::move(servers), /*skips_recovered_disks=*/false);
}

Task<Result<size_t>> AdminClient::confirm_running_servers() {
  Result<std::vector<proto::ServerRecord>> records = co_await fleet_.list_servers();
  FEDPOOL_CO_RETURN_IF_ERROR(records.status());
  std::vector<proto::ServerRef> servers;
  for (const proto::ServerRecord& record : *records) {
    if (membership::is_alive(record)) servers.push_back(record.server());
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await send_confirmations(servers, /*skips_recovered_disks=*/true));
  co_return servers.size();
}

Task<Status> AdminClient::send_confirmations(std::vector<proto::ServerRef> servers, bool skips_recovered_disks) {
  constexpr size_t kWindowSize = 64;
  Status first_failure;
  std::set<std::string> messages;
  co_await run_in_parallel(runtime_, servers.size(), kWindowSize, [&](size_t index) -> Task<> {
    const proto::ServerRef& server = servers[index];
    proto::ConfirmDiskRequest request;
    request.set_server_id(server.server_id());
    request.set_skips_recovered_disk(skips_recovered_disks);
    const Status status = (co_await endpoint_.call(server.address(), request, kServerTimeout)).status();
    first_failure.Update(status);
    if (!status.ok()) messages.insert(fmt::format("not '{}': {}", server.name(), get_message(status)));
  });
  if (first_failure.ok()) co_return first_failure;
  co_return Status(first_failure.code(), fmt::format("confirmed {} of {} servers; {}", servers.size() - messages.size(),
                                                     servers.size(), fmt::join(messages, "; ")));
}

}  // namespace fedpool::admin
