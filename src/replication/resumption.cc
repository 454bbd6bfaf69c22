#include "replication/resumption.h"

#include <set>

#include "base/log.h"
#include "base/test_hooks.h"
#include "replication/epoch.h"
#include "replication/member_calls.h"
#include "replication/owner_requests.h"
#include "replication/write_history.h"

namespace fedpool::replication {
namespace {

// In a cold start, a manager readmits the members with less work. No safety depends on this delay.
constexpr Duration kReadmissionTimeout = 10s;
constexpr Duration kRetryDelay = 2s;
constexpr Duration kCheckRetryDelay = 200ms;
constexpr Duration kExchangeTimeout = 2s;

// One attempt to resume under the member's present config.
class Resumption {
 public:
  Resumption(Member& member, std::shared_ptr<const ShardQuorum> quorum, const proto::ShardMember& entry)
      : member_(member), quorum_(std::move(quorum)), entry_(entry) {}

  Task<> try_resume() {
    highest_epoch_ = member_.get_epoch_record().load_epoch();
    if (highest_epoch_ == 0) co_return;
    highest_epoch_ = std::max(highest_epoch_, get_base_epoch(config_number_));
    // The own entry would hide an earlier one from a copy of this disk.
    if (member_.has_writes_of(entry_) && !co_await exchange_resumptions(0) && !is_confirmed()) co_return;
    std::optional<uint64_t> min_epoch = co_await agree_on_min_epoch();
    const bool is_read_only = !min_epoch;
    if (is_read_only) min_epoch = co_await find_read_only_min_epoch();
    if (!min_epoch) co_return;
    co_await member_.get_epoch_record().cover_epoch(*min_epoch);
    if (member_.get_quorum() != quorum_) co_return;
    // A read-only member is the copy of no acknowledged write, and so supersedes no other disk.
    if (!is_read_only) {
      member_.get_resumption_record().add_own_entry(*min_epoch);
      co_await member_.get_resumption_record().save_record();
      if (!co_await exchange_resumptions(*min_epoch) && !is_confirmed()) co_return;
    }
    co_await locate_silent_peers();
    if (member_.get_quorum() != quorum_) co_return;
    FEDPOOL_COVER("replication.resumed_after_reboot");
    log_info("shard_index={} of pool_id={:016x} resumes under config_number={} without a manager{}",
             quorum_->get_config().shard_index(), to_number(member_.get_pool_id()), config_number_,
             is_read_only ? ", for reads only" : "");
    if (!FEDPOOL_PLANTED_BUG("resume_in_old_generation")) member_.refuse_epochs_through(*min_epoch);
    member_.resume_config(relocations_, is_read_only);
  }

  // See Member::check_generation().
  Task<> check_generations() {
    while (true) {
      const uint64_t epoch = member_.get_unchecked_epoch();
      if (epoch == 0) {
        co_await member_.get_change_condition().wait();
      } else if (co_await exchange_resumptions(0)) {
        member_.mark_epoch_checked(epoch);
      } else {
        co_await sleep_for(context_.runtime, kCheckRetryDelay);
      }
    }
  }

 private:
  using QuorumPredicate = std::function<bool(MemberSet)>;

  // The member then needs no peer. A gateway passes its record on.
  [[nodiscard]] bool is_confirmed() const {
    return context_.fences->is_disk_confirmed() && member_.has_writes_of(entry_);
  }

  // Returns an epoch above all that the member may have granted before its reboot.
  Task<std::optional<uint64_t>> agree_on_min_epoch() {
    const bool needs_peers = !member_.has_writes_of(entry_) && !FEDPOOL_PLANTED_BUG("resume_without_peers");
    // A majority without this server shares an intact disk with each earlier quorum if this disk is the old one.
    // Each of those includes a majority of the present voters, until a move or a hand-over ends.
    const QuorumPredicate is_majority = [this](MemberSet members) {
      return has_unsynced_peer_ ? quorum_->is_sync_quorum(members) : quorum_->is_majority(members);
    };
    if (needs_peers && !co_await exchange_epochs(0, is_majority)) co_return co_await skip_levels();
    const uint64_t min_epoch = get_next_generation(highest_epoch_);
    // This also fails if a member has acted under a later config.
    if (!is_resumption_epoch(min_epoch, config_number_)) co_return std::nullopt;
    // A write that counts a copy from before the reboot must not reach its quorum after the recovery.
    if (needs_peers && !co_await exchange_epochs(min_epoch, is_majority)) co_return std::nullopt;
    co_return min_epoch;
  }

  // The absent members and an old disk of this server may have used a later config or generation. The pool's voters
  // exclude the first. A level is sent to nobody before a witness quorum has the previous one, so no used level is more
  // than one above the highest that the peers report.
  Task<std::optional<uint64_t>> skip_levels() {
    const uint64_t first_epoch = get_level_start(highest_epoch_);
    const uint64_t min_epoch = first_epoch + 2 * kEpochsPerLevel;
    // One level remains for resumptions with a majority.
    if (!is_witness_quorum(answered_) || !is_resumption_epoch(min_epoch + kEpochsPerLevel, config_number_) ||
        !co_await verify_config()) {
      log_debug("shard_index={} cannot resume under config_number={}: peers={:b} answered={:b} is_witness_quorum={}",
                quorum_->get_config().shard_index(), config_number_, peers_.to_ulong(), answered_.to_ulong(),
                is_witness_quorum(answered_));
      co_return std::nullopt;
    }
    const QuorumPredicate is_quorum = std::bind_front(&Resumption::is_witness_quorum, this);
    for (uint64_t epoch = first_epoch; epoch <= min_epoch; epoch += kEpochsPerLevel) {
      if (!co_await exchange_epochs(epoch, is_quorum)) co_return std::nullopt;
      member_.refuse_epochs_through(epoch);
      co_await member_.get_epoch_record().cover_epoch(epoch);
    }
    FEDPOOL_COVER("replication.resumed_with_voters");
    co_return min_epoch;
  }

  // Returns a bound that holds only if the disk is intact. That suffices while no write is acknowledged.
  Task<std::optional<uint64_t>> find_read_only_min_epoch() {
    const uint64_t min_epoch = get_next_generation(highest_epoch_);
    const proto::ShardConfig& config = quorum_->get_config();
    const MemberSet present = quorum_->get_all() & (answered_ | ~peers_);
    if (member_.is_read_only() || !quorum_->get_replicas()[*quorum_->find_member(member_.get_grant_id())] ||
        config.has_lost_majority() || member_.get_resumption_record().is_superseded() ||
        get_disk_state(config, entry_) == proto::ShardMember::OLD || !quorum_->is_majority(present) ||
        !WriteHistory(*quorum_).intersects_every_write_quorum(answered_, answered_) ||
        !is_resumption_epoch(min_epoch, config_number_) || !co_await verify_config()) {
      co_return std::nullopt;
    }
    FEDPOOL_COVER("replication.resumed_read_only");
    co_return min_epoch;
  }

  // Returns whether the pool's voters exclude a later config.
  Task<bool> verify_config() {
    const auto& hook = context_.resumption_hooks.verify_config;
    if (!is_config_verified_ && hook) is_config_verified_ = co_await hook(quorum_->get_config());
    co_return is_config_verified_.value_or(false);
  }

  // Whether `answered` and this server are a majority, and share two servers with every other such set. The peers
  // must also have a copy of every acknowledged write.
  [[nodiscard]] bool is_witness_quorum(MemberSet answered) const {
    // A single copy has nothing to be compared with.
    if (peers_.none()) return quorum_->get_config().copies() == 1;
    const MemberSet present = quorum_->get_all() & (answered | ~peers_);
    return quorum_->is_majority(present) && 2 * count_servers(present) >= count_servers(quorum_->get_all()) + 2 &&
           WriteHistory(*quorum_).intersects_every_write_quorum(answered, answered);
  }

  [[nodiscard]] size_t count_servers(MemberSet members) const {
    std::set<uint64_t> server_ids;
    for (const size_t index : MemberIndices(members & ~quorum_->get_former_members())) {
      server_ids.insert(quorum_->get_members()[index]->server().server_id());
    }
    return server_ids.size();
  }

  // Returns whether the peers that have answered satisfy `is_quorum`.
  Task<bool> exchange_epochs(uint64_t min_epoch, QuorumPredicate is_quorum) {
    answered_.reset();
    MemberCalls calls(context_.runtime, peers_, [&](size_t index) -> Task<> {
      uint64_t epoch = co_await exchange_epoch(index, min_epoch);
      if (epoch == 0 && co_await locate_peer(index)) epoch = co_await exchange_epoch(index, min_epoch);
      highest_epoch_ = std::max(highest_epoch_, epoch);
      answered_[index] = epoch != 0;
    });
    co_await calls.wait_until([&] { return is_quorum(answered_); });
    co_return is_quorum(answered_);
  }

  // Returns the peer's recorded epoch, or 0 if it has none or does not answer under this config.
  Task<uint64_t> exchange_epoch(size_t index, uint64_t min_epoch) {
    proto::ExchangeEpochRequest request;
    request.set_grant_id(quorum_->get_members()[index]->grant_id());
    *request.mutable_config() = quorum_->get_config();
    request.set_min_epoch(min_epoch);
    const auto response = co_await context_.endpoint.call(get_address(index), request, kExchangeTimeout);
    if (!response.ok()) co_return 0;
    if (response->has_newer_config()) member_.apply_config(response->newer_config());
    has_unsynced_peer_ |= response->is_convergence_excluded() || FEDPOOL_PLANTED_BUG("resume_without_next_voters");
    co_return response->recorded_epoch();
  }

  // Merges the peers' records, and has them record a resumption at `own_epoch` unless that is 0. Returns whether those
  // that have done so are a majority together with this server.
  Task<bool> exchange_resumptions(uint64_t own_epoch) {
    MemberSet informed = quorum_->get_all() & ~peers_;
    MemberCalls calls(context_.runtime, peers_, [&](size_t index) -> Task<> {
      bool is_informed = co_await inform_peer(index, own_epoch);
      if (!is_informed && co_await locate_peer(index)) is_informed = co_await inform_peer(index, own_epoch);
      informed[index] = is_informed;
    });
    co_await calls.wait_until([&] { return quorum_->is_majority(informed); });
    co_return quorum_->is_majority(informed);
  }

  Task<bool> inform_peer(size_t index, uint64_t own_epoch) {
    proto::ExchangeConfigRequest request;
    request.set_grant_id(quorum_->get_members()[index]->grant_id());
    *request.mutable_config() = quorum_->get_config();
    *request.mutable_resumptions() = own_epoch == 0 ? proto::Resumptions() : member_.get_resumptions();
    const auto response = co_await context_.endpoint.call(get_address(index), request, kExchangeTimeout);
    if (!response.ok()) co_return false;
    if (response->has_newer_config()) member_.apply_config(response->newer_config());
    member_.merge_resumptions(response->resumptions());
    co_return get_resumption_epoch(response->resumptions(), member_.get_grant_id()) >= own_epoch;
  }

  // Returns whether the peer's address has changed.
  Task<bool> locate_peer(size_t index) {
    if (!context_.resumption_hooks.locate_server) co_return false;
    Address address = co_await context_.resumption_hooks.locate_server(quorum_->get_members()[index]->server());
    if (address == get_address(index)) co_return false;
    relocations_.addresses[index] = std::move(address);
    co_return true;
  }

  // The recovery may need a source that the exchange has not waited for.
  Task<> locate_silent_peers() {
    MemberCalls calls(context_.runtime, peers_ & ~answered_,
                      [this](size_t index) -> Task<> { co_await locate_peer(index); });
    co_await calls.wait_until([] { return false; });
  }

  [[nodiscard]] Address get_address(size_t index) const {
    return relocations_.addresses.contains(index) ? relocations_.addresses.at(index) : quorum_->get_address(index);
  }

  Member& member_;
  const MemberContext& context_ = member_.get_context();
  std::shared_ptr<const ShardQuorum> quorum_;
  const proto::ShardMember& entry_;
  uint64_t config_number_ = quorum_->get_config().number();
  MemberSet peers_ = quorum_->select_members(
      [this](const proto::ShardMember& peer) { return peer.server().server_id() != entry_.server().server_id(); });
  MemberSet answered_;  // In the latest exchange.
  Relocations relocations_;
  uint64_t highest_epoch_ = 0;
  bool has_unsynced_peer_ = false;  // See Member::is_convergence_excluded().
  std::optional<bool> is_config_verified_;
};

Task<> resume_under_config(Member& member, std::shared_ptr<const ShardQuorum> quorum) {
  const MemberContext& context = member.get_context();
  const std::optional<size_t> index = quorum->find_member(member.get_grant_id());
  if (!index || !context.fences) co_return;
  const proto::ShardMember& entry = *quorum->get_members()[*index];
  // The switch lets the member race with a manager.
  const int divisor = FEDPOOL_TEST_SWITCH("early_resumption") ? 100 : 1;
  co_await sleep_for(context.runtime, (member.is_read_only() ? kRetryDelay : kReadmissionTimeout) / divisor);
  while (member.get_quorum() == quorum) {
    // A confirmation changes this condition.
    if (context.fences->may_resume_after_reboot(entry)) co_await Resumption(member, quorum, entry).try_resume();
    co_await sleep_for(context.runtime, context.runtime.get_random().add_jitter(kRetryDelay / divisor));
  }
}

}  // namespace

Task<> run_resumption(Member& member) {
  while (true) {
    const std::shared_ptr<const ShardQuorum> quorum = member.get_quorum();
    TaskScope attempts;
    if (quorum && (!member.is_active() || member.is_read_only())) attempts.spawn(resume_under_config(member, quorum));
    TaskScope check;
    while (member.get_quorum() == quorum) {
      if (check.is_empty() && member.is_active() && member.get_unchecked_epoch() != 0) {
        check.spawn([&member, quorum, index = member.get_index()]() -> Task<> {
          co_await Resumption(member, quorum, *quorum->get_members()[index]).check_generations();
        });
      }
      co_await member.get_change_condition().wait();
    }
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
  response.set_is_convergence_excluded(member.is_convergence_excluded());
  co_return response;
}

}  // namespace fedpool::replication
