#include "consensus/raft_config.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace fedpool::consensus {
namespace {

using VoterList = google::protobuf::RepeatedPtrField<proto::ServerRef>;

int64_t count_voters(const VoterList& voters, ServerPredicate is_included) {
  return std::count_if(voters.begin(), voters.end(),
                       [&](const proto::ServerRef& voter) { return is_included(get_server_id(voter)); });
}

}  // namespace

std::vector<proto::ServerRef> list_voters(const proto::RaftConfig& config) {
  std::vector<proto::ServerRef> voters(config.next_voters().begin(), config.next_voters().end());
  for (const proto::ServerRef& voter : config.voters()) {
    if (!contains_server(config.next_voters(), get_server_id(voter))) voters.push_back(voter);
  }
  return voters;
}

bool is_voter(const proto::RaftConfig& config, ServerId server_id) {
  return contains_server(config.voters(), server_id) || contains_server(config.next_voters(), server_id);
}

bool includes_all_voters(const proto::RaftConfig& config, ServerPredicate is_included) {
  return count_voters(config.voters(), is_included) == config.voters_size() &&
         count_voters(config.next_voters(), is_included) == config.next_voters_size();
}

bool includes_majority(const proto::RaftConfig& config, ServerPredicate is_included) {
  return get_majority_value(config, [&](ServerId server_id) -> uint64_t { return is_included(server_id) ? 1 : 0; }) > 0;
}

bool intersects_every_majority(const proto::RaftConfig& config, ServerId local_id, ServerPredicate is_included) {
  const auto intersects_list = [&](const VoterList& voters) {
    const int64_t other_count = count_voters(voters, [&](ServerId server_id) { return server_id != local_id; });
    return count_voters(voters, [&](ServerId server_id) { return server_id != local_id && is_included(server_id); }) >=
           std::min<int64_t>(other_count, (voters.size() + 1) / 2);
  };
  return !config.voters().empty() && intersects_list(config.voters()) && intersects_list(config.next_voters());
}

uint64_t get_majority_value(const proto::RaftConfig& config, absl::FunctionRef<uint64_t(ServerId)> get_value) {
  const auto get_list_value = [&](const VoterList& voters) -> uint64_t {
    absl::InlinedVector<uint64_t, 8> values;
    for (const proto::ServerRef& voter : voters) values.push_back(get_value(get_server_id(voter)));
    std::sort(values.begin(), values.end());
    return values.empty() ? 0 : values[(values.size() - 1) / 2];
  };
  const uint64_t value = get_list_value(config.voters());
  return is_joint(config) ? std::min(value, get_list_value(config.next_voters())) : value;
}

}  // namespace fedpool::consensus
