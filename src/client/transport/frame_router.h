#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "client/transport/delay_prober.h"
#include "client/transport/peer_channel.h"
#include "replication/wire.h"
#include "rpc/link_shaper.h"
#include "runtime/runtime.h"
#include "traffic/pool_budget.h"
#include "traffic/stage_totals.h"

namespace fedpool::client {

// Receives the replies to requests whose identifiers differ only in the lowest kTagBits bits, the tag.
class ReplyReceiver {
 public:
  static constexpr int kTagBits = 8;
  // Set in the identifier of a request that is sent at once. Its channel then records its latency, even if the receiver
  // no longer exists.
  static constexpr uint64_t kTimedFlag = 1 << (kTagBits - 1);
  // Set in the identifier of a request that is sent so soon that the receiver's age shows whether the reply is late.
  static constexpr uint64_t kPromptFlag = kTimedFlag / 2;
  // Set in the identifier of a write. Its channel records its completion, even if the receiver no longer exists.
  static constexpr uint64_t kWriteFlag = kPromptFlag / 2;

  virtual ~ReplyReceiver() = default;

  virtual void handle_reply(size_t tag, replication::Reply& reply) = 0;
  // Must not add or remove a receiver.
  virtual void handle_channel_close(const PeerChannel& channel) = 0;
};

// Owns a gateway's channels, and delivers incoming frames to requests and sessions.
class FrameRouter : private rpc::FrameHandler {
 public:
  // Receives the frames that members send to an owner. Unless it returns true for a release request, the router
  // releases `epoch` at once.
  using OwnerHandler = std::function<bool(replication::FrameType type, uint64_t epoch, const Buffer& payload)>;

  FrameRouter(Scheduler& scheduler, rpc::Endpoint& endpoint);
  ~FrameRouter() override;

  [[nodiscard]] const Scheduler& get_scheduler() const { return scheduler_; }
  DelayProber& get_delay_prober() { return delay_prober_; }
  [[nodiscard]] const rpc::RoundTripEstimator& get_round_trip() const { return endpoint_.get_round_trip(); }
  [[nodiscard]] rpc::HostLink* get_host_link() const { return host_link_; }
  // The channel closes some time after its last reference is dropped. The router must outlive it.
  std::shared_ptr<PeerChannel> get_channel(const Address& address);

  // Returns the request identifier with the tag 0. It encodes the present time.
  uint64_t add_receiver(ReplyReceiver& receiver);
  void remove_receiver(uint64_t request_id);
  // Returns the time since the add_receiver() call for `request_id`.
  [[nodiscard]] Duration get_receiver_age(uint64_t request_id) const;

  void add_owner(uint64_t owner_id, OwnerHandler handler) { owners_[owner_id] = std::move(handler); }
  void remove_owner(uint64_t owner_id) { owners_.erase(owner_id); }

 private:
  struct ReceiverSlot {
    uint64_t number = 0;
    ReplyReceiver* receiver = nullptr;
  };

  ReceiverSlot& get_slot(uint64_t number) { return receiver_slots_[number & (receiver_slots_.size() - 1)]; }
  void handle_frame(const rpc::LinkPtr& link, ByteSpan header, Buffer payload) override;
  void handle_link_close(const rpc::LinkPtr& link) override;
  void notify_owner(rpc::Link& link, ByteSpan header_bytes, const Buffer& payload);

  Scheduler& scheduler_;
  rpc::Endpoint& endpoint_;
  rpc::HostLink* host_link_ = endpoint_.get_host_link();  // Null without a declared link rate.
  DelayProber delay_prober_{scheduler_};
  PeerChannel::LinkIndex link_index_;
  absl::flat_hash_map<Address, std::weak_ptr<PeerChannel>> channels_;
  uint64_t last_receiver_number_ = 0;
  // The size is a power of two, and at least twice receiver_count_. Numbers whose slots are in use are skipped.
  std::vector<ReceiverSlot> receiver_slots_{16};
  size_t receiver_count_ = 0;
  absl::flat_hash_map<uint64_t, OwnerHandler> owners_;
};

// What all pools of one gateway share.
struct GatewayContext {
  GatewayContext(Runtime& runtime, rpc::Endpoint& endpoint, traffic::BudgetRegistry budgets = {})
      : runtime(runtime), endpoint(endpoint), router(runtime, endpoint), budgets(std::move(budgets)) {}

  Runtime& runtime;
  rpc::Endpoint& endpoint;
  FrameRouter router;
  traffic::BudgetRegistry budgets;
  traffic::GatewayStages stages;
  uint64_t gateway_id = runtime.get_random().draw_id<uint64_t>();
  uint64_t persistent_id = 0;  // See CatalogOptions.
  uint64_t fence_count = 0;
  // By gateway_id: when this gateway last deposed another one that had not handed over in time.
  absl::flat_hash_map<uint64_t, TimePoint> forced_takeover_times;
  // Optional. Returns the server's address according to gossip, or else the given one. May be called at any rate.
  std::function<Task<Address>(proto::ServerRef)> locate_server;
};

}  // namespace fedpool::client
