#include "membership/rack_sampling.h"

#include <algorithm>

#include "membership/server_record.h"
#include "runtime/parallel.h"

namespace fedpool::membership {
namespace {

using Records = std::vector<proto::ServerRecord>;

Task<Records> fetch_rack_candidates(rpc::Endpoint& endpoint, Membership& membership, std::string rack, size_t count) {
  Records records = membership.sample_candidates(
      {.count = count, .is_rack_permitted = [&](const std::string& name) { return name == rack; }});
  if (records.empty() || records.size() == count) co_return records;
  proto::ListRackRequest request;
  request.set_cluster_id(membership.get_cluster_record().cluster_id());
  request.set_rack(rack);
  request.set_sample_size(count);
  const auto response = co_await endpoint.call(records.front().server().address(), request, rpc::kCallTimeout / 2);
  if (!response.ok()) co_return records;
  Records fetched;
  for (const proto::ServerRecord& record : response->records()) {
    if (fetched.size() < count && is_valid_record(record) && is_up(record)) fetched.push_back(record);
  }
  co_return fetched.size() > records.size() ? fetched : records;
}

}  // namespace

Task<Records> fetch_candidates(Runtime& runtime, rpc::Endpoint& endpoint, Membership& membership,
                               std::set<std::string> racks, size_t count) {
  std::vector<proto::RackSummary> summaries = membership.get_rack_summaries();
  std::erase_if(summaries, [&](const auto& rack) { return rack.up_count() == 0 || !racks.contains(rack.rack()); });
  size_t up_count = 0;
  for (const proto::RackSummary& rack : summaries) up_count += rack.up_count();
  Records candidates;
  co_await run_in_parallel(runtime, summaries.size(), summaries.size(), [&](size_t index) -> Task<> {
    const size_t share = divide_rounding_up(std::min(count, up_count) * summaries[index].up_count(), up_count);
    std::ranges::move(co_await fetch_rack_candidates(endpoint, membership, summaries[index].rack(), share),
                      std::back_inserter(candidates));
  });
  co_return candidates;
}

}  // namespace fedpool::membership
