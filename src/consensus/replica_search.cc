#include "consensus/replica_search.h"

#include "base/server_ref.h"
#include "consensus/consensus.pb.h"
#include "runtime/condition.h"

namespace fedpool::consensus {
namespace {

// One answer from every server.
class SearchPass {
 public:
  SearchPass(Runtime& runtime, rpc::Endpoint& endpoint, membership::Membership& membership, const ReplicaQuery& query)
      : endpoint_(endpoint),
        membership_(membership),
        query_(query),
        poll_(runtime, endpoint, membership, query.local_address, std::bind_front(&SearchPass::query_server, this)) {
    poll_.skip_servers(query.skipped_ids);
  }

  Task<> collect_answers() {
    while (true) {
      std::set<std::string> silent_names = co_await poll_.ask_servers(query_.published_voters);
      silent_names.merge(list_silent_majority());
      if (newer_replicas_.empty()) silent_names.merge(co_await poll_.ask_fleet());
      if (query_.is_disk_old && !has_remote_answer_ && silent_names.empty()) {
        silent_names.insert(
            "the servers that this old disk does not know, or delete its host record and reboot if there are none");
      }
      if (query_.is_disk_unverified && !has_peer_ && silent_names.empty()) {
        silent_names.insert(
            "any server that this rebooted one does not know, or run `fedpool server confirm --all` if its disk was "
            "not restored from a copy");
      }
      if (!newer_replicas_.empty()) silent_names.clear();
      query_.handle_silence(silent_names);
      if (silent_names.empty()) co_return;
    }
  }

  [[nodiscard]] const std::vector<proto::ServerRef>& get_newer_replicas() const { return newer_replicas_; }
  [[nodiscard]] LogPosition get_highest_position() const { return highest_position_; }

 private:
  // Removed servers may still run the group behind a partition.
  [[nodiscard]] std::set<std::string> list_silent_majority() const {
    std::set<std::string> names;
    for (const proto::ServerRef& voter : query_.published_voters) {
      if (!poll_.is_settled(voter)) names.insert(voter.name());
    }
    return 2 * names.size() > query_.published_voters.size() ? names : std::set<std::string>();
  }

  // A new disk answers for the former identities of its server.
  Task<bool> query_server(proto::ServerRef server) {
    const auto callee = co_await endpoint_.call(server.address(), proto::GetClusterRecordRequest());
    if (!callee.ok()) co_return false;
    if (callee->server().server_id() != server.server_id() && !has_replaced_disk(callee->server(), server))
      co_return false;
    // A server of another cluster has no replica.
    if (!membership_.publish_cluster_record(callee->cluster()).ok()) co_return true;
    const bool is_remote = server.address() != query_.local_address;
    const bool is_published = std::ranges::count(query_.published_voters, server.name(), &proto::ServerRef::name) > 0;
    has_peer_ |= is_remote;
    has_remote_answer_ |= is_remote && (!query_.is_directory || is_published);
    proto::FindLeaderRequest request;
    request.set_group_id(to_number(query_.group_id));
    request.set_accepts_former_replica(true);
    const auto replica = co_await endpoint_.call(server.address(), request);
    if (!replica.ok()) co_return absl::IsNotFound(replica.status());
    const LogPosition position = to_position(replica->position());
    has_remote_answer_ |= is_remote && position > LogPosition();
    highest_position_ = std::max(highest_position_, position);
    const bool is_harmless =
        query_.position && replica->has_position() && (position <= *query_.position || replica->is_learner());
    if (!replica->voters().empty() && !is_harmless) newer_replicas_.push_back(callee->server());
    co_return true;
  }

  rpc::Endpoint& endpoint_;
  membership::Membership& membership_;
  const ReplicaQuery& query_;
  membership::FleetPoll poll_;
  std::vector<proto::ServerRef> newer_replicas_;
  LogPosition highest_position_;
  bool has_remote_answer_ = false;
  bool has_peer_ = false;
};

}  // namespace

// During a pass, a group can move to servers that have already answered. The servers that it leaves then report a
// higher position than any before. So two passes with the same highest position have missed no move.
Task<std::vector<proto::ServerRef>> find_newer_replicas(Runtime& runtime, rpc::Endpoint& endpoint,
                                                        membership::Membership& membership, ReplicaQuery query) {
  for (std::optional<LogPosition> previous_position;;) {
    SearchPass pass(runtime, endpoint, membership, query);
    co_await pass.collect_answers();
    if (!pass.get_newer_replicas().empty() || pass.get_highest_position() == previous_position) {
      co_return pass.get_newer_replicas();
    }
    previous_position = pass.get_highest_position();
    // A disk that knows no other server learns of the fleet only if the fleet calls it.
    co_await sleep_for(runtime, rpc::kCallTimeout);
  }
}

}  // namespace fedpool::consensus
