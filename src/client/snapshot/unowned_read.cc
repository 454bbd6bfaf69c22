#include "client/snapshot/unowned_read.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "replication/epoch.h"

namespace fedpool::client {
namespace {

using replication::find_extent;
using replication::FrameType;
using replication::ReplyStatus;
using replication::RequestHeader;

constexpr Duration kProbeTimeout = 500ms;
// The data waits behind the requests of tenants, so a replica that answers pings gets this long.
constexpr Duration kDataHedgeDelay = 1s;

class UnownedRead final : private ReplyReceiver {
 public:
  UnownedRead(ShardLocator& locator, VolumeId volume_id, BlockRange blocks, const RequestOptions& options)
      : locator_(locator), volume_id_(volume_id), blocks_(blocks), options_(options) {}
  ~UnownedRead() override { gateway_.router.remove_receiver(first_request_id_); }

  Task<Result<BlockContents>> probe_versions() {
    const MemberSet members = route_->get_voters() | route_->get_next_replicas();
    for (const size_t index : MemberIndices(members)) send_request(FrameType::kProbe, index);
    const TimePoint deadline = gateway_.runtime.get_time() + kProbeTimeout;
    while (true) {
      const bool is_final =
          (pending_ & ~route_->find_unresponsive(kStallTime)).none() || gateway_.runtime.get_time() >= deadline;
      if (route_->is_read_quorum(succeeded_, succeeded_)) {
        ExtentList extents = find_agreed_extents();
        if (is_final || std::ranges::count(extents, kMaxVersion, &Extent::version) == 0) {
          co_return BlockContents{std::move(extents)};
        }
      }
      if (is_final) co_return handle_failure();
      co_await replied_.wait_for(kStallTime);
    }
  }

  Task<Result<BlockContents>> read_data() {
    MemberSet unsent = route_->get_replicas();
    HedgePolicy& policy = locator_.get_pool().hedge_policy;
    TimePoint hedge_time = TimePoint::min();
    // The read of a clone has a latency target.
    TimePoint early_hedge_time = options_.is_above_rate
                                     ? TimePoint::max()
                                     : gateway_.runtime.get_time() + policy.choose_hedge_delay(*route_, options_);
    while (succeeded_.none()) {
      const MemberSet unresponsive = route_->find_unresponsive(kStallTime);
      const bool is_stalled = (pending_ & ~unresponsive).none();
      const TimePoint now = gateway_.runtime.get_time();
      if (now >= early_hedge_time) {
        early_hedge_time = TimePoint::max();
        if (policy.try_spend_hedge(HedgeCause::kSlowMember)) hedge_time = now;
      }
      if (const MemberSet candidates = unsent & ~unresponsive; candidates.any() && (is_stalled || now >= hedge_time)) {
        const size_t index = HedgePolicy::choose_data_source(*route_, candidates, gateway_.runtime.get_random());
        unsent.reset(index);
        send_request(FrameType::kRead, index);
        hedge_time = now + kDataHedgeDelay;
      } else if (is_stalled || now >= options_.deadline) {
        co_return handle_failure();
      } else {
        co_await replied_.wait_until(std::min(now + kStallTime, early_hedge_time));
      }
    }
    store::BlockData& reply = replies_[*MemberIndices(succeeded_)];
    if (!replication::is_intact(reply, blocks_)) co_return handle_failure();
    co_return BlockContents{std::move(reply.extents), std::move(reply.data)};
  }

 private:
  void send_request(FrameType type, size_t member_index) {
    PeerChannel& channel = route_->get_channel(member_index);
    rpc::Link& link = channel.start_request();
    if (link.is_closed() || channel.is_blocked()) return;
    const RequestHeader header{.type = type,
                               .flags = options_.is_above_budget ? RequestHeader::kAboveBudget : uint8_t{0},
                               .probe_flags = RequestHeader::kUnowned | RequestHeader::kPriorVersions,
                               .volume_id = volume_id_,
                               .request_id = first_request_id_ + member_index,
                               .grant_id = route_->get_grant_id(member_index),
                               .version = replication::get_config_start(route_->get_config().number()),
                               .blocks = blocks_};
    if (type == FrameType::kRead) gateway_.router.get_delay_prober().maybe_send_probe(link);
    replication::send_request(link, header, get_object_bytes(options_.first_skipped));
    pending_.set(member_index);
  }

  void handle_reply(size_t member_index, replication::Reply& reply) override {
    if (member_index >= pending_.size() || !pending_[member_index]) return;
    pending_.reset(member_index);
    succeeded_[member_index] = reply.header.status == ReplyStatus::kOk;
    deleting_[member_index] = reply.header.status == ReplyStatus::kVolumeDeleted;
    is_any_overloaded_ |= reply.header.status == ReplyStatus::kOverloaded;
    if (reply.header.status == ReplyStatus::kSuperseded) locator_.search_config();
    replies_[member_index] = std::move(reply.blocks);
    replied_.notify_all();
  }

  void handle_channel_close(const PeerChannel& channel) override {
    for (const size_t index : MemberIndices(pending_)) pending_[index] = &route_->get_channel(index) != &channel;
    replied_.notify_all();
  }

  [[nodiscard]] ExtentList find_agreed_extents() const {
    BlockRange rest = blocks_;
    for (const size_t index : MemberIndices(succeeded_)) {
      const ExtentList& extents = replies_[index].extents;
      if (extents.size() >= replication::kMaxListedExtents) rest.end = std::min(rest.end, extents.back().blocks.end);
    }
    ExtentList agreed;
    for (; !rest.empty(); rest.begin = agreed.back().blocks.end) {
      Extent& result = agreed.emplace_back(Extent{rest, kMaxVersion});
      std::array<Extent, replication::kMaxMembers> reports;
      for (const size_t index : MemberIndices(succeeded_)) {
        reports[index] = find_extent(replies_[index].extents, rest.begin);
        result.blocks.end = std::min(result.blocks.end, reports[index].blocks.end);
        MemberSet holders;
        for (const size_t other : MemberIndices(succeeded_)) {
          holders[other] = other <= index && reports[other].version == reports[index].version;
        }
        if (route_->is_read_quorum(holders, holders) || FEDPOOL_PLANTED_BUG("snapshot.read_without_agreement")) {
          result = {result.blocks, reports[index].version, reports[index].is_zero};
        }
      }
    }
    return agreed;
  }

  Status handle_failure() {
    if (!route_->is_majority(~deleting_)) return absl::NotFoundError("the volume is deleted");
    const std::string message =
        fmt::format("too few members of shard {} serve a snapshot", route_->get_config().shard_index());
    if (is_any_overloaded_) return absl::AbortedError(message);
    locator_.search_config();
    return absl::UnavailableError(message);
  }

  ShardLocator& locator_;
  GatewayContext& gateway_ = locator_.get_pool().gateway;
  RoutePtr route_ = locator_.get_route();
  VolumeId volume_id_;
  BlockRange blocks_;
  RequestOptions options_;
  uint64_t first_request_id_ = gateway_.router.add_receiver(*this);
  std::vector<store::BlockData> replies_{route_->get_members().size()};  // By member index.
  MemberSet pending_;
  MemberSet succeeded_;
  MemberSet deleting_;
  bool is_any_overloaded_ = false;
  Condition replied_{gateway_.runtime};
};

}  // namespace

Task<Result<BlockContents>> read_unowned(ShardLocator& locator, VolumeId volume_id, BlockRange blocks,
                                         QuorumRead::Mode mode, RequestOptions options) {
  UnownedRead read(locator, volume_id, blocks, options);
  co_return co_await (mode == QuorumRead::Mode::kData ? read.read_data() : read.probe_versions());
}

}  // namespace fedpool::client
