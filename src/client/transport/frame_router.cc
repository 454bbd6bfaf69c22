#include "client/transport/frame_router.h"

namespace fedpool::client {
namespace {

using replication::FrameType;

// A receiver's number is its creation time in this unit, so its 56 bits last for 36 years of uptime.
constexpr Duration kReceiverNumberInterval = 16ns;

}  // namespace

FrameRouter::FrameRouter(Scheduler& scheduler, rpc::Endpoint& endpoint) : scheduler_(scheduler), endpoint_(endpoint) {
  endpoint_.set_frame_handler(this);
}

FrameRouter::~FrameRouter() { endpoint_.set_frame_handler(nullptr); }

std::shared_ptr<PeerChannel> FrameRouter::get_channel(const Address& address) {
  std::shared_ptr<PeerChannel> channel = channels_[address].lock();
  if (channel) return channel;
  channel = std::shared_ptr<PeerChannel>(new PeerChannel(scheduler_, endpoint_, link_index_, address),
                                         [this, address](PeerChannel* unused) {
                                           channels_.erase(address);
                                           delete unused;
                                         });
  channels_[address] = channel;
  return channel;
}

uint64_t FrameRouter::add_receiver(ReplyReceiver& receiver) {
  if (2 * ++receiver_count_ > receiver_slots_.size()) {
    for (const ReceiverSlot& slot :
         std::exchange(receiver_slots_, std::vector<ReceiverSlot>(2 * receiver_slots_.size()))) {
      if (slot.receiver != nullptr) get_slot(slot.number) = slot;
    }
  }
  last_receiver_number_ =
      std::max<uint64_t>(last_receiver_number_ + 1, scheduler_.get_time().time_since_epoch() / kReceiverNumberInterval);
  while (get_slot(last_receiver_number_).receiver != nullptr) ++last_receiver_number_;
  get_slot(last_receiver_number_) = {last_receiver_number_, &receiver};
  return last_receiver_number_ << ReplyReceiver::kTagBits;
}

Duration FrameRouter::get_receiver_age(uint64_t request_id) const {
  const auto number = static_cast<int64_t>(request_id >> ReplyReceiver::kTagBits);
  return scheduler_.get_time().time_since_epoch() - number * kReceiverNumberInterval;
}

void FrameRouter::remove_receiver(uint64_t request_id) {
  get_slot(request_id >> ReplyReceiver::kTagBits) = {};
  --receiver_count_;
}

void FrameRouter::handle_frame(const rpc::LinkPtr& link, ByteSpan header, Buffer payload) {
  if (replication::is_sent_to_owner(replication::decode_object<FrameType>(header)))
    return notify_owner(*link, header, payload);
  std::optional<replication::Reply> reply = replication::parse_reply(header, std::move(payload));
  if (!reply) return;
  const uint64_t request_id = reply->header.request_id;
  if (request_id == DelayProber::kRequestId) return delay_prober_.handle_reply(*link);
  if (const auto channel = link_index_.find(link.get()); channel != link_index_.end()) {
    channel->second->record_reply();
    if (request_id == 0) channel->second->record_ping_reply();
    if (request_id != 0) channel->second->set_expected_latency(reply->header.expected_latency_us * 1us);
    if ((request_id & ReplyReceiver::kPromptFlag) != 0 && reply->header.status == replication::ReplyStatus::kOk) {
      channel->second->record_request_latency(get_receiver_age(request_id));
    }
    if ((request_id & ReplyReceiver::kWriteFlag) != 0) {
      channel->second->record_write_reply(reply->header.status == replication::ReplyStatus::kOk);
    }
    if (request_id != 0) channel->second->record_queue_progress(!reply->blocks.data.empty());
    if ((request_id & ReplyReceiver::kTimedFlag) != 0 && reply->header.status == replication::ReplyStatus::kOk) {
      const Duration latency = get_receiver_age(request_id);
      channel->second->get_latencies().add_sample(latency, scheduler_.get_time());
      const replication::ServiceTimes& times = reply->header.service_times;
      endpoint_.get_round_trip().add_sample(
          link->get_peer_address(), latency - times.queue_us * 1us - times.store_us * 1us - times.device_us * 1us);
    }
  }
  const uint64_t number = request_id >> ReplyReceiver::kTagBits;
  if (const ReceiverSlot slot = get_slot(number); slot.receiver != nullptr && slot.number == number) {
    slot.receiver->handle_reply(request_id % ReplyReceiver::kWriteFlag, *reply);
  }
}

void FrameRouter::handle_link_close(const rpc::LinkPtr& link) {
  delay_prober_.forget_link(*link);
  const auto entry = link_index_.find(link.get());
  if (entry == link_index_.end()) return;
  PeerChannel& channel = *entry->second;
  channel.record_close();
  for (const ReceiverSlot& slot : receiver_slots_) {
    if (slot.receiver != nullptr) slot.receiver->handle_channel_close(channel);
  }
}

void FrameRouter::notify_owner(rpc::Link& link, ByteSpan header_bytes, const Buffer& payload) {
  const std::optional<replication::Request> request = replication::parse_request(header_bytes, {});
  if (!request) return;
  replication::RequestHeader header = request->header;
  const auto owner = owners_.find(header.owner_id);
  if (owner != owners_.end() && owner->second(header.type, header.version.epoch, payload)) return;
  if (header.type != FrameType::kReleaseRequest) return;
  header.type = FrameType::kRelease;
  replication::send_request(link, header);
}

}  // namespace fedpool::client
