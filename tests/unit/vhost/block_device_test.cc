#include "vhost/block_device.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"
#include "simulation/runtime/status_matchers.h"
#include "unit/nbd/memory_catalog.h"
#include "unit/vhost/queue_driver.h"

namespace fedpool::vhost {
namespace {

// The front end can close its socket before the event loop reports that.
class ClosedFrontEnd : public testing::Test, public DeviceTransport {
 protected:
  static constexpr uint16_t kQueueSize = 8;

  ClosedFrontEnd() {
    driver_.set_memory(bytes_.data());
    memory_.set_regions({{.bytes = bytes_}});
    volume_.checks_origin = true;
    EXPECT_OK(simulation_.run_task(device_.wait_for_volume()));
    EXPECT_OK(device_.start_queue(driver_.get_ring_addresses(), kQueueSize, /*has_event_index=*/true));
    submit_write('a');
    simulation_.advance_time(1s);
    EXPECT_TRUE(driver_.take_completion());
  }

  void submit_write(uint8_t value) {
    std::ranges::fill(driver_.get_data(0, kBlockBytes), value);
    driver_.add_request(0, VIRTIO_BLK_T_OUT, 0, kBlockBytes);
    driver_.publish_requests();
    device_.handle_kick(0);
  }

  void expect_dropped_write(size_t request_count) {
    simulation_.advance_time(10s);
    EXPECT_EQ(volume_.request_count, request_count);
    EXPECT_EQ(volume_.content.front(), 'a');
    EXPECT_FALSE(driver_.take_completion());
    EXPECT_TRUE(has_device_closed_);
  }

  [[nodiscard]] bool is_disconnected() const override { return has_front_end_closed_; }
  void send_interrupt(uint32_t /*queue_index*/) override {}
  void report_queue_error(uint32_t /*queue_index*/) override { ADD_FAILURE() << "a valid queue has stopped"; }
  void handle_size_check() override {}
  void close_connection(const Status& /*cause*/) override { has_device_closed_ = true; }

  bool has_front_end_closed_ = false;
  bool has_device_closed_ = false;
  simulation::Simulation simulation_;
  simulation::SimulatedProcess& gateway_ = simulation_.add_process("gateway");
  nbd::MemoryCatalog catalog_{gateway_, kMiB};
  nbd::MemoryVolume& volume_ = *catalog_.volume_by_pool["a"];
  nbd::ServerOptions options_;
  std::unique_ptr<nbd::Server> nbd_server_ = nbd::create_server(gateway_, catalog_, options_);
  QueueDriver driver_{0, kQueueSize, kBlockBytes};
  std::vector<uint8_t> bytes_ = std::vector<uint8_t>(driver_.get_end_address());
  GuestMemory memory_;
  BlockDevice device_{{gateway_, std::bind_front(&nbd::MemoryCatalog::open_volume, &catalog_), *nbd_server_, options_},
                      {"a", "disk"},
                      memory_,
                      *this};
};

TEST_F(ClosedFrontEnd, WriteInTheRingDoesNotStart) {
  submit_write('b');
  has_front_end_closed_ = true;
  expect_dropped_write(/*request_count=*/1);
}

TEST_F(ClosedFrontEnd, WaitingWriteHasNoEffect) {
  volume_.write_latency = 1s;
  submit_write('b');
  simulation_.advance_time(100ms);
  has_front_end_closed_ = true;
  expect_dropped_write(/*request_count=*/2);
}

TEST_F(ClosedFrontEnd, FailedWriteIsNotSentAgain) {
  volume_.write_latency = 1s;
  volume_.error = absl::UnavailableError("no quorum");
  submit_write('b');
  simulation_.advance_time(100ms);
  has_front_end_closed_ = true;
  expect_dropped_write(/*request_count=*/2);
}

}  // namespace
}  // namespace fedpool::vhost
