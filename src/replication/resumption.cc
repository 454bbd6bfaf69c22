#include "replication/resumption.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "replication/epoch.h"
#include "replication/member_calls.h"
#include "replication/owner_requests.h"

namespace fedpool::replication {
namespace {

// In a cold start, a manager readmits the members with less work. No safety depends on this delay.
constexpr Duration kReadmissionTimeout = 10s;
constexpr Duration kRetryDelay = 2s;
constexpr Duration kExchangeTimeout = 2s;

// One attempt to resume under the member's present config.
class Resumption {
 public:
  Resumption(Member& member, std::shared_ptr<const ShardQuorum> quorum, const proto::ShardMember& entry)
      : member_(member), quorum_(std::move(quorum)), entry_(entry) {}

  Task<> try_resume() {
    const bool is_disk_intact = member_.get_context().fences->has_writes_of(entry_);
    const bool needs_peers = !is_disk_intact && !FEDPOOL_PLANTED_BUG("resume_without_peers");
    highest_epoch_ = member_.get_epoch_record().load_epoch();
    if (highest_epoch_ == 0) co_return;
    if (needs_peers && !co_await exchange_epochs(0)) co_return;
    const uint64_t config_number = quorum_->get_config().number();
    const uint64_t min_epoch = get_next_generation(std::max(highest_epoch_, get_base_epoch(config_number)));
    // This also fails if a member has acted under a later config.
    if (!is_resumption_epoch(min_epoch, config_number)) co_return;
    // A write that counts a copy from before the reboot must not reach its quorum after the recovery.
    if (needs_peers && !co_await exchange_epochs(min_epoch)) co_return;
    co_await member_.get_epoch_record().cover_epoch(min_epoch);
    if (member_.get_quorum() != quorum_) co_return;
    FEDPOOL_COVER("replication.resumed_after_reboot");
    log_info("shard_index={} of pool_id={:016x} resumes under config_number={} without a manager",
             quorum_->get_config().shard_index(), to_number(member_.get_pool_id()), config_number);
    if (!FEDPOOL_PLANTED_BUG("resume_in_old_generation")) member_.refuse_epochs_through(min_epoch);
    member_.resume_config();
  }

 private:
  // Returns whether a majority without this server has answered. It shares an intact disk with each earlier quorum if
  // this server's disk is the old one.
  Task<bool> exchange_epochs(uint64_t min_epoch) {
    const MemberSet peers = quorum_->select_members(
        [this](const proto::ShardMember& peer) { return peer.server().server_id() != entry_.server().server_id(); });
    MemberSet answered;
    MemberCalls calls(member_.get_context().runtime, peers, [&](size_t index) -> Task<> {
      const uint64_t epoch = co_await exchange_epoch(*quorum_->get_members()[index], min_epoch);
      highest_epoch_ = std::max(highest_epoch_, epoch);
      answered[index] = epoch != 0;
    });
    co_await calls.wait_until([&] { return quorum_->is_majority(answered); });
    co_return quorum_->is_majority(answered);
  }

  // Returns the peer's recorded epoch, or 0 if it has none or does not answer under this config.
  Task<uint64_t> exchange_epoch(const proto::ShardMember& peer, uint64_t min_epoch) {
    proto::ExchangeEpochRequest request;
    request.set_grant_id(peer.grant_id());
    *request.mutable_config() = quorum_->get_config();
    request.set_min_epoch(min_epoch);
    const auto response =
        co_await member_.get_context().endpoint.call(peer.server().address(), request, kExchangeTimeout);
    if (!response.ok()) co_return 0;
    if (response->has_newer_config()) member_.apply_config(response->newer_config());
    co_return response->recorded_epoch();
  }

  Member& member_;
  std::shared_ptr<const ShardQuorum> quorum_;
  const proto::ShardMember& entry_;
  uint64_t highest_epoch_ = 0;
};

Task<> resume_under_config(Member& member, std::shared_ptr<const ShardQuorum> quorum) {
  const MemberContext& context = member.get_context();
  const std::optional<size_t> index = quorum->find_member(member.get_grant_id());
  if (!index || !context.fences) co_return;
  const proto::ShardMember& entry = *quorum->get_members()[*index];
  if (!context.fences->may_resume_after_reboot(entry)) co_return;
  // The switch lets the member race with a manager.
  const int divisor = FEDPOOL_TEST_SWITCH("early_resumption") ? 100 : 1;
  co_await sleep_for(context.runtime, kReadmissionTimeout / divisor);
  while (member.get_quorum() == quorum) {
    co_await Resumption(member, quorum, entry).try_resume();
    co_await sleep_for(context.runtime, context.runtime.get_random().add_jitter(kRetryDelay / divisor));
  }
}

}  // namespace

Task<> run_resumption(Member& member) {
  while (true) {
    const std::shared_ptr<const ShardQuorum> quorum = member.get_quorum();
    TaskScope attempts;
    if (quorum && !member.is_active()) attempts.spawn(resume_under_config(member, quorum));
    while (member.get_quorum() == quorum) co_await member.get_change_condition().wait();
  }
}

Task<Result<proto::ExchangeEpochRequest::Response>> serve_exchange_epoch(Member& member,
                                                                         proto::ExchangeEpochRequest request) {
  if (request.min_epoch() != 0 && !is_resumption_epoch(request.min_epoch(), request.config().number())) {
    co_return absl::InvalidArgumentError(
        fmt::format("min_epoch={:x} is invalid for config_number={}", request.min_epoch(), request.config().number()));
  }
  member.apply_config(request.config());
  proto::ExchangeEpochRequest::Response response;
  if (attach_newer_config(member, request.config(), response)) co_return response;
  if (!member.get_quorum() || member.get_config_number() != request.config().number()) {
    co_return make_inactive_error(member.get_grant_id());
  }
  EpochRecord& record = member.get_epoch_record();
  if (record.load_epoch() == 0) co_return response;
  member.renew_resumption_token();
  if (request.min_epoch() != 0 && !FEDPOOL_PLANTED_BUG("resume_in_old_generation")) {
    member.refuse_epochs_through(request.min_epoch());
    co_await record.cover_epoch(request.min_epoch());
    co_await member.wait_for_writes();
  }
  response.set_recorded_epoch(record.load_epoch());
  co_return response;
}

}  // namespace fedpool::replication
