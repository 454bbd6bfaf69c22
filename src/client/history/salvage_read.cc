#include "client/history/salvage_read.h"

#include <fmt/core.h>

#include "base/test_hooks.h"
#include "replication/epoch.h"

namespace fedpool::client {
namespace {

using replication::ReplyStatus;
using replication::RequestHeader;

constexpr Duration kReplyTimeout = 2s;

// One request to one salvage source.
class SalvageRead final : private ReplyReceiver {
 public:
  SalvageRead(Ownership& ownership, const proto::ShardMember& source)
      : gateway_(ownership.get_state().gateway),
        volume_id_(ownership.get_state().volume_id),
        grant_id_(GrantId{source.grant_id()}),
        channel_(gateway_.router.get_channel(source.server().address())) {}
  ~SalvageRead() override { gateway_.router.remove_receiver(request_id_); }

  // Returns nullopt if the source does not answer.
  Task<std::optional<replication::Reply>> read_block(VersionedRange block) {
    rpc::Link& link = channel_->start_request();
    if (link.is_closed() || channel_->is_blocked()) co_return std::nullopt;
    const RequestHeader header{.type = replication::FrameType::kRead,
                               .flags = RequestHeader::kAboveBudget,
                               .probe_flags = RequestHeader::kUnowned | RequestHeader::kPriorVersions,
                               .volume_id = volume_id_,
                               .request_id = request_id_,
                               .grant_id = grant_id_,
                               .blocks = block.blocks};
    const Version first_skipped = replication::get_next_version(block.version);
    replication::send_request(link, header, get_object_bytes(first_skipped));
    co_await replied_.wait_for(kReplyTimeout);
    co_return std::move(reply_);
  }

 private:
  void handle_reply(size_t /*tag*/, replication::Reply& reply) override {
    reply_ = std::move(reply);
    replied_.notify_all();
  }

  void handle_channel_close(const PeerChannel& channel) override {
    if (&channel == channel_.get()) replied_.notify_all();
  }

  GatewayContext& gateway_;
  VolumeId volume_id_;
  GrantId grant_id_;
  std::shared_ptr<PeerChannel> channel_;
  uint64_t request_id_ = gateway_.router.add_receiver(*this);
  std::optional<replication::Reply> reply_;
  Condition replied_{gateway_.runtime};
};

}  // namespace

const proto::ShardMember* find_awaited_salvage_source(const proto::ShardConfig& config) {
  return config.salvage_sources().empty() ? nullptr : &config.salvage_sources(0);
}

Task<Result<BlockContents>> read_from_salvage_sources(Ownership& ownership, VersionedRange block) {
  const proto::ShardConfig& config = ownership.get_route().get_config();
  Status status = absl::DataLossError(
      fmt::format("shard {} has no intact copy of block {}", config.shard_index(), block.blocks.begin));
  for (const proto::ShardMember& source : config.salvage_sources()) {
    SalvageRead read(ownership, source);
    std::optional<replication::Reply> reply = co_await read.read_block(block);
    if (!reply || reply->header.status != ReplyStatus::kOk || !replication::is_intact(reply->blocks, block.blocks)) {
      status = absl::UnavailableError(fmt::format("server {} may have the only intact copy of block {} of shard {}",
                                                  source.server().name(), block.blocks.begin, config.shard_index()));
    } else if (replication::find_extent(reply->blocks.extents, block.blocks.begin).version == block.version) {
      FEDPOOL_COVER("snapshot.block_salvaged");
      co_return BlockContents{std::move(reply->blocks.extents), std::move(reply->blocks.data)};
    }
  }
  co_return status;
}

}  // namespace fedpool::client
