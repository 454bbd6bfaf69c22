#include "vhost/virtqueue.h"

#include <gtest/gtest.h>

#include <csignal>
#include <set>

#include "base/random.h"
#include "simulation/runtime/planted_bug.h"
#include "unit/vhost/queue_driver.h"

namespace fedpool::vhost {
namespace {

constexpr uint16_t kQueueSize = 8;

// A guest, and a device on its memory.
struct Machine {
  explicit Machine(bool has_event_index = true) : has_event_index(has_event_index) { restart_device(); }
  // A migration while the gateway is dead.
  Machine(const Machine& source, std::vector<uint8_t> bytes)
      : has_event_index(source.has_event_index), driver(source.driver), bytes(std::move(bytes)) {
    restart_device();
  }

  void restart_device() {
    driver.set_memory(bytes.data());
    memory.set_regions({{.bytes = bytes}});
    queue = std::make_unique<Virtqueue>(memory, kQueueSize, has_event_index);
    EXPECT_TRUE(queue->map_rings(driver.get_ring_addresses()).ok());
    queue->recover_chains();
    queue->bind_volume("5f0c9a7e31d4b286-1", 0);
  }

  void add_request(uint16_t head) {
    driver.add_request(head, VIRTIO_BLK_T_FLUSH, 0, 0);
    driver.publish_requests();
  }

  [[nodiscard]] std::vector<uint16_t> take_heads() const {
    std::vector<uint16_t> heads;
    while (queue->has_chain()) {
      const Result<DescriptorChain> chain = queue->take_chain();
      if (!chain.ok()) break;
      heads.push_back(chain->head);
    }
    return heads;
  }

  // Completes all requests, and returns each completion that the guest has not yet seen.
  std::multiset<uint16_t> drain_queue() {
    for (const uint16_t head : take_heads()) queue->complete_chain(head, 1);
    std::multiset<uint16_t> heads;
    while (const std::optional head = driver.take_completion()) heads.insert(*head);
    return heads;
  }

  bool has_event_index;
  QueueDriver driver{0, kQueueSize, 0};
  std::vector<uint8_t> bytes = std::vector<uint8_t>(driver.get_end_address());
  GuestMemory memory;
  std::unique_ptr<Virtqueue> queue;
};

TEST(Virtqueue, RecoversRequestsInTheirOrderAfterTheIndicesHaveWrapped) {
  Machine machine;
  for (const uint16_t head : {5, 2, 7}) machine.add_request(head);
  EXPECT_EQ(machine.take_heads(), (std::vector<uint16_t>{5, 2, 7}));
  for (int count = 0; count < 70'000; ++count) {
    machine.add_request(0);
    machine.queue->complete_chain(machine.take_heads().at(0), 1);
    ASSERT_EQ(machine.driver.take_completion(), 0);
  }
  machine.add_request(1);
  machine.restart_device();
  EXPECT_EQ(machine.take_heads(), (std::vector<uint16_t>{5, 2, 7, 1}));
}

TEST(Virtqueue, RecoversStartedRequestsFirst) {
  Machine machine;
  for (const uint16_t head : {5, 2, 7}) machine.add_request(head);
  ASSERT_EQ(machine.take_heads().size(), 3);
  machine.queue->mark_started(7, /*writer_tag=*/99);
  machine.add_request(1);
  machine.restart_device();
  EXPECT_EQ(machine.queue->get_next_writer_tag(), 99);
  EXPECT_TRUE(machine.queue->has_inherited_chain());
  EXPECT_EQ(machine.take_heads(), (std::vector<uint16_t>{7, 5, 2, 1}));
  EXPECT_FALSE(machine.queue->has_inherited_chain());
}

TEST(Virtqueue, TellsTheVolumesOfAPoolApart) {
  const Machine machine;
  for (int volume_id = 1; volume_id < 1000; ++volume_id) {
    for (const uint64_t rollback_id : {0, 1, 2044, 2045, 4093}) {
      EXPECT_EQ(machine.queue->is_bound_to("5f0c9a7e31d4b286-" + std::to_string(volume_id), rollback_id),
                volume_id == 1 && rollback_id == 0)
          << volume_id << " " << rollback_id;
    }
  }
}

TEST(Virtqueue, RefusesAHeadThatIsInFlight) {
  Machine machine;
  for (const uint16_t head : {3, 3}) machine.add_request(head);
  ASSERT_TRUE(machine.queue->has_chain() && machine.queue->take_chain().ok());
  EXPECT_TRUE(absl::IsInvalidArgument(machine.queue->take_chain().status()));
}

TEST(Virtqueue, SignalsOnlyWhenTheOtherSideWaits) {
  Machine machine;
  machine.driver.add_request(0, VIRTIO_BLK_T_FLUSH, 0, 0);
  EXPECT_TRUE(machine.driver.publish_requests());
  machine.driver.add_request(1, VIRTIO_BLK_T_FLUSH, 0, 0);
  EXPECT_FALSE(machine.driver.publish_requests());
  ASSERT_EQ(machine.take_heads().size(), 2);
  machine.queue->complete_chain(1, 1);
  EXPECT_TRUE(machine.queue->take_interrupt());
  machine.queue->complete_chain(0, 1);
  EXPECT_FALSE(machine.queue->take_interrupt());
}

#ifdef __x86_64__

// Has room for each state, so that the signal handler allocates nothing.
struct StateRecorder {
  const std::vector<uint8_t>* bytes = nullptr;
  std::vector<std::vector<uint8_t>> states;
  size_t state_count = 0;
} recorder;

void record_state(int /*signal*/) {
  if (recorder.state_count > 0 && recorder.states[recorder.state_count - 1] == *recorder.bytes) return;
  std::ranges::copy(*recorder.bytes, recorder.states.at(recorder.state_count++).begin());
}

[[gnu::noinline]] void toggle_trap_flag() { asm volatile("pushfq; xorq $0x100, (%%rsp); popfq" ::: "memory", "cc"); }

// Returns the contents of the memory after each instruction of `function` that changes it.
std::vector<std::vector<uint8_t>> list_states(const Machine& machine, const std::function<void()>& function) {
  recorder = {&machine.bytes, std::vector(32, machine.bytes)};
  struct sigaction action{};
  action.sa_handler = record_state;
  sigaction(SIGTRAP, &action, nullptr);
  toggle_trap_flag();
  function();
  toggle_trap_flag();
  recorder.states.resize(recorder.state_count);
  return recorder.states;
}

// Kills the device after each store of random steps, and again after each store of the recovery.
bool completes_each_request_once(bool has_event_index = true) {
  Machine machine(has_event_index);
  Random random(1);
  std::multiset<uint16_t> heads;
  for (int step = 0; step < 48; ++step) {
    // With few heads, the queue often has one request or none.
    const uint16_t head = step < 24          ? random.draw_below(kQueueSize)
                          : heads.size() > 1 ? *heads.begin()
                                             : random.draw_below(2);
    const bool is_new = !heads.contains(head);
    if (is_new) machine.add_request(*heads.insert(head));
    const auto run_step = [&] {
      if (!is_new) return machine.queue->complete_chain(head, 1);
      EXPECT_TRUE(machine.queue->has_chain() && machine.queue->take_chain().ok());
    };
    for (const std::vector<uint8_t>& state : list_states(machine, run_step)) {
      Machine second(machine, state);
      std::ranges::copy(state, second.bytes.begin());
      second.queue = std::make_unique<Virtqueue>(second.memory, kQueueSize, has_event_index);
      EXPECT_TRUE(second.queue->map_rings(second.driver.get_ring_addresses()).ok());
      for (const std::vector<uint8_t>& later_state : list_states(second, [&] { second.queue->recover_chains(); })) {
        if (Machine(machine, later_state).drain_queue() != heads) return false;
      }
    }
    if (!is_new) heads.erase(machine.driver.take_completion().value_or(head));
  }
  return true;
}

TEST(Virtqueue, CompletesEachRequestOnceAfterAKillAtAnyInstruction) { EXPECT_TRUE(completes_each_request_once()); }

TEST(Virtqueue, NeedsNoEventIndexToSurviveAKill) {
  EXPECT_TRUE(completes_each_request_once(/*has_event_index=*/false));
}

TEST(Virtqueue, KillsRevealThePlantedBugs) {
  for (const char* name : {"vhost.skip_exchange_tag", "vhost.assume_ordered_completion"}) {
    const auto bug = simulation::enable_planted_bug(name);
    EXPECT_FALSE(completes_each_request_once()) << name;
  }
}

#endif

}  // namespace
}  // namespace fedpool::vhost
