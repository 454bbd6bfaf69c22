#include "runtime/memory_stream.h"

#include "base/byte_queue.h"

namespace fedpool {
namespace {

class MemoryStream final : public Stream {
 public:
  explicit MemoryStream(Scheduler& scheduler)
      : read_timer_(scheduler, [this] { deliver_input(); }), drain_timer_(scheduler, [this] { report_drain(); }) {}

  ~MemoryStream() override {
    if (peer_ == nullptr) return;
    peer_->peer_ = nullptr;
    peer_->read_timer_.post();
  }

  void set_peer(MemoryStream& peer) { peer_ = &peer; }

  void set_handler(StreamHandler& handler) override {
    handler_ = &handler;
    read_timer_.post();
  }
  void set_reading(bool is_enabled) override {
    is_reading_ = is_enabled;
    read_timer_.post();
  }
  void write(Buffer data) override {
    if (peer_ == nullptr) return;
    output_.push(std::move(data));
    peer_->read_timer_.post();
  }
  void write_copy(ByteSpan data) override { write(Buffer::copy_from(data)); }
  [[nodiscard]] size_t get_pending_write_bytes() const override { return output_.size(); }
  [[nodiscard]] bool is_peer_closed() const override { return peer_ == nullptr; }
  [[nodiscard]] bool is_local() const override { return true; }
  [[nodiscard]] Address get_peer_address() const override { return "this process"; }

 private:
  void deliver_input() {
    if (handler_ == nullptr || !is_reading_) return;
    if (peer_ == nullptr) return std::exchange(handler_, nullptr)->handle_close(absl::OkStatus());
    if (peer_->output_.empty()) return;
    Buffer data = peer_->output_.take_bytes(peer_->output_.size());
    peer_->drain_timer_.post();
    handler_->handle_data(std::move(data));
  }

  void report_drain() {
    if (handler_ != nullptr && output_.empty()) handler_->handle_drain();
  }

  MemoryStream* peer_ = nullptr;
  StreamHandler* handler_ = nullptr;
  bool is_reading_ = true;
  ByteQueue output_;
  Timer read_timer_;
  Timer drain_timer_;
};

}  // namespace

std::pair<std::unique_ptr<Stream>, std::unique_ptr<Stream>> create_stream_pair(Scheduler& scheduler) {
  auto first = std::make_unique<MemoryStream>(scheduler);
  auto second = std::make_unique<MemoryStream>(scheduler);
  first->set_peer(*second);
  second->set_peer(*first);
  return {std::move(first), std::move(second)};
}

}  // namespace fedpool
