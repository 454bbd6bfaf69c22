// Drives RaftNode directly, with an arbitrary network and failure detector, and checks Raft's safety properties.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <list>

#include "consensus/raft_node.h"
#include "simulation/runtime/planted_bug.h"

namespace fedpool::consensus {
namespace {

constexpr uint64_t kServerCount = 7;
constexpr double kEvidenceProbability = 0.7;  // That a restart is no reboot.
constexpr int kStepCount = 4000;

proto::ServerRef make_server(uint64_t number) {
  proto::ServerRef server;
  server.set_server_id(number);
  return server;
}

void store_output(const RaftOutput& output, DurableRaftState& disk) {
  if (output.hard_state) disk.hard_state = *output.hard_state;
  if (!output.log_changes) return;
  const LogChanges& changes = *output.log_changes;
  disk.entries.resize(changes.first_index - disk.snapshot.index() - 1);
  disk.entries.insert(disk.entries.end(), changes.entries.begin(), changes.entries.end());
  if (!changes.snapshot) return;
  disk.entries.erase(disk.entries.begin(), disk.entries.begin() + (changes.snapshot->index() - disk.snapshot.index()));
  disk.snapshot = *changes.snapshot;
}

class RandomizedGroup final : private PeerView {
 public:
  explicit RandomizedGroup(uint64_t seed, double evidence_probability = kEvidenceProbability)
      : random_(seed), loss_probability_(random_.draw_fraction() / 4), evidence_probability_(evidence_probability) {
    for (uint64_t number = 1; number <= kServerCount; ++number) start_node(processes_.emplace_back(number));
    processes_.front().node->bootstrap_group("", {});
    flush_output(processes_.front());
  }

  // Returns the first violation, or an empty string.
  std::string run_steps() {
    for (int step = 0; step < kStepCount && violation_.empty(); ++step) {
      Process& process = draw_process();
      const uint64_t action = random_.draw_below(100);
      if (action < 70) {
        deliver_message();
      } else if (action < 85) {
        now_ += Duration(random_.draw_below(Duration(100ms).count()));
        flush_output(process);
      } else if (action < 97) {
        use_leader(process);
      } else {
        inject_fault(process);
      }
    }
    if (violation_.empty()) check_liveness();
    return violation_;
  }

  // The leader reaches servers 2 and 5. A clone of server 5 recovers from 2, 3 and 4, then reaches only 3 and 4.
  std::string run_split_clone() {
    loss_probability_ = 0;
    RaftNode& leader = *processes_.front().node;
    leader.request_voters({make_server(1), make_server(2), make_server(3), make_server(4), make_server(5)});
    advance_time(1s);
    for (Process& process : processes_)
      process.network_mask = std::array{0b1001, 0b011, 0b100, 0b100, 0b1000, 0, 0}[process.number - 1];
    Process& clone = processes_.emplace_back(5, std::next(processes_.begin(), 4)->disk);
    clone.network_mask = 0b110;
    start_node(clone);
    advance_time(1s);
    clone.network_mask = 0b100;
    advance_time(20s);
    if (leader.is_leader()) leader.propose_entry({});
    advance_time(1s);
    return violation_;
  }

  // Returns whether a voter recovers that a clone has superseded, and that then restarts with evidence.
  bool run_superseded_restart() {
    loss_probability_ = 0;
    processes_.front().node->request_voters({make_server(1), make_server(2), make_server(3)});
    advance_time(1s);
    Process& original = *std::next(processes_.begin(), 2);
    original.network_mask = 0;
    start_node(processes_.emplace_back(3, original.disk));
    advance_time(1s);
    processes_.front().node->probe_servers({make_server(3)});
    original.node->handle_message(processes_.front().node->take_output().messages.back().message, now_);
    flush_output(original);
    start_node(original, /*has_evidence=*/true);
    return original.node->is_recovering();
  }

 private:
  struct PendingRead {
    uint64_t term;
    uint64_t sequence;
    bool is_stale;
  };

  struct Process {
    uint64_t number;
    DurableRaftState disk;
    DurableRaftState old_disk;
    std::optional<RaftNode> node;
    std::optional<PendingRead> read;
    proto::DiskEvidence evidence;
    uint64_t network_mask = 1;  // Two processes can communicate if their masks intersect.
  };

  [[nodiscard]] bool is_responsive(ServerId server_id) const override {
    return (suspected_mask_ >> to_number(server_id) & 1) == 0;
  }
  [[nodiscard]] bool is_lost(ServerId /*server_id*/) const override { return false; }

  Process& draw_process() { return *std::next(processes_.begin(), random_.draw_below(processes_.size())); }

  void start_node(Process& process, bool has_evidence = false) {
    const proto::DiskEvidence previous = std::exchange(process.evidence, {});
    process.evidence.add_continued_incarnations(++incarnation_count_);
    if (has_evidence) process.evidence.MergeFrom(previous);
    const PeerView& detector = *this;
    process.node.emplace(make_server(process.number), process.evidence, process.disk, detector, random_, now_);
  }

  void deliver_message() {
    if (messages_.empty()) return;
    const auto position = messages_.begin() + random_.draw_below(messages_.size());
    const auto [message, network_mask] = *position;
    if (!random_.draw_bool(loss_probability_ / 4)) messages_.erase(position);
    if (random_.draw_bool(loss_probability_)) return;
    for (Process& process : processes_) {
      if (process.number != message.recipient.server_id() || (process.network_mask & network_mask) == 0) continue;
      if (process.number == faulty_number_ && has_clone() && random_.draw_bool(2 * loss_probability_)) continue;
      process.node->handle_message(message.message, now_);
      if (!random_.draw_bool(loss_probability_)) flush_output(process);
    }
  }

  void use_leader(Process& process) {
    RaftNode& node = *process.node;
    if (!node.is_leader()) return;
    const uint64_t action = random_.draw_below(20);
    if (node.is_config_stable() && (action < 2 || node.get_log().get_config().voters_size() == 1)) {
      std::vector<proto::ServerRef> voters;
      for (uint64_t number = 1; number <= kServerCount; ++number) voters.push_back(make_server(number));
      std::shuffle(voters.begin(), voters.end(), random_);
      voters.resize(2 + random_.draw_below(5));
      node.request_voters(voters);
    } else if (action == 2) {
      node.transfer_leadership();
    } else if (action < 8 && node.is_config_stable()) {
      process.read = {node.get_term(), node.request_confirmation(), node.get_commit_index() < get_committed_index()};
    } else {
      proto::RaftEntry entry;
      entry.set_command(std::to_string(random_()));
      node.propose_entry(entry);
    }
    flush_output(process);
  }

  // At most one server at a time has a rolled-back or cloned disk.
  void inject_fault(Process& process) {
    const bool may_use_old_disk = faulty_number_ == 0 && is_replicated_;
    switch (random_.draw_below(7)) {
      case 0:
        process.old_disk = process.disk;
        break;
      case 1:
        suspected_mask_ = random_.draw_bool(0.5) ? 0 : random_();
        break;
      case 2:
        for (Process& other : processes_) other.network_mask = 1 + random_.draw_below(7);
        break;
      case 3:
        if (has_clone()) {
          processes_.pop_back();
          for (Process& other : processes_) {
            if (other.number == faulty_number_) start_node(other);
          }
        } else if (may_use_old_disk) {
          faulty_number_ = process.number;
          start_node(processes_.emplace_back(process.number, process.old_disk));
        }
        break;
      case 4:
        start_node(process, random_.draw_bool(evidence_probability_));
        break;
      default:
        if (!may_use_old_disk) break;
        faulty_number_ = process.number;
        process.disk = process.old_disk;
        start_node(process);
    }
  }

  void flush_output(Process& process) {
    RaftNode& node = *process.node;
    if (node.needs_search() && is_search_complete(process)) node.record_complete_search(node.get_search_number());
    node.advance_time(now_);
    RaftOutput output = node.take_output();
    store_output(output, process.disk);
    for (OutgoingMessage& message : output.messages) messages_.emplace_back(std::move(message), process.network_mask);
    check_safety(process);
    if (process.number == faulty_number_ && !has_clone() && !node.is_recovering()) faulty_number_ = 0;
    if (output.commit_index > node.get_log().get_snapshot().index() + 6) node.compact_log(output.commit_index, "");
    if (node.is_dismissed()) {
      process.disk = {};
      *process.disk.hard_state.mutable_dismissal_position() = node.get_dismissal_position();
      start_node(process);
    }
  }

  // Models find_newer_replicas().
  [[nodiscard]] bool is_search_complete(const Process& process) const {
    const RaftLog& log = process.node->get_log();
    return std::ranges::all_of(processes_, [&](const Process& other) {
      const RaftLog& other_log = other.node->get_log();
      return other.number == process.number || ((other.network_mask & process.network_mask) != 0 &&
                                                (other_log.get_last_position() <= log.get_last_position() ||
                                                 !is_voter(other_log.get_config(), ServerId{other.number})));
    });
  }

  void check_safety(Process& process) {
    const RaftNode& node = *process.node;
    const RaftLog& log = node.get_log();
    for (uint64_t index = log.get_snapshot().index() + 1; index <= node.get_commit_index(); ++index) {
      const std::string entry = log.get_entry(index).SerializeAsString();
      if (committed_.try_emplace(index, entry, node.get_term()).first->second.first != entry) {
        violation_ = fmt::format("two entries are committed at index={}", index);
      }
      is_replicated_ |= log.get_entry(index).config().voters_size() > 1;
    }
    if (!node.is_leader()) return;
    if (leaders_by_term_.try_emplace(node.get_term(), process.number).first->second != process.number) {
      violation_ = fmt::format("term={} has two leaders", node.get_term());
    }
    for (auto entry = committed_.upper_bound(log.get_snapshot().index()); entry != committed_.end(); ++entry) {
      const auto& [bytes, commit_term] = entry->second;
      if (commit_term > node.get_term()) continue;
      if (entry->first > log.get_last_index() || log.get_entry(entry->first).SerializeAsString() != bytes) {
        violation_ = fmt::format("the leader of term={} lacks the committed index={}", node.get_term(), entry->first);
      }
    }
    if (process.read && process.read->is_stale && process.read->term == node.get_term() &&
        node.get_confirmed_sequence() >= process.read->sequence) {
      violation_ = fmt::format("the leader of term={} confirmed a stale read", node.get_term());
    }
  }

  // After the faults end and every server restarts, the group must commit a new entry.
  void check_liveness() {
    if (has_clone()) processes_.pop_back();
    loss_probability_ = 0;
    suspected_mask_ = 0;
    for (Process& process : processes_) {
      process.network_mask = 1;
      start_node(process);
    }
    const uint64_t previous_index = get_committed_index();
    for (int second = 0; second < 30 && get_committed_index() == previous_index; ++second) advance_time(1s);
    if (get_committed_index() == previous_index) violation_ = "no entry is committed after the faults have ended";
  }

  void advance_time(Duration duration) {
    for (const TimePoint deadline = now_ + duration; now_ < deadline; now_ += 20ms) {
      for (Process& process : processes_) flush_output(process);
      while (!messages_.empty()) deliver_message();
    }
  }

  [[nodiscard]] bool has_clone() const { return processes_.size() > kServerCount; }
  [[nodiscard]] uint64_t get_committed_index() const { return committed_.empty() ? 0 : committed_.rbegin()->first; }

  Random random_;
  double loss_probability_;
  double evidence_probability_;
  TimePoint now_;
  std::list<Process> processes_;
  std::vector<std::pair<OutgoingMessage, uint64_t>> messages_;  // With the sender's network_mask.
  uint64_t suspected_mask_ = 0;
  uint64_t faulty_number_ = 0;
  uint64_t incarnation_count_ = 0;
  bool is_replicated_ = false;
  std::map<uint64_t, std::pair<std::string, uint64_t>> committed_;  // The entry, and a term in which it was committed.
  std::map<uint64_t, uint64_t> leaders_by_term_;
  std::string violation_;
};

// --gtest_shuffle with --gtest_repeat explores further seeds.
uint64_t get_first_seed() {
  return GTEST_FLAG_GET(shuffle) ? uint64_t{10000} * testing::UnitTest::GetInstance()->random_seed() : 0;
}

using simulation::enable_planted_bug;

bool is_planted_bug_detected(const std::string& name) {
  const auto planted_bug = enable_planted_bug(name);
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    if (!RandomizedGroup(seed).run_steps().empty()) return true;
  }
  return false;
}

void expect_no_violation(double evidence_probability = kEvidenceProbability) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + 500; ++seed) {
    ASSERT_EQ(RandomizedGroup(seed, evidence_probability).run_steps(), "") << "seed=" << seed;
  }
}

TEST(RaftSafety, HoldsUnderRandomFaults) { expect_no_violation(); }

TEST(RaftSafety, HoldsIfEveryRestartIsAReboot) { expect_no_violation(/*evidence_probability=*/0); }

TEST(RaftSafety, FailsIfRestartedVoterTrustsItsDisk) {
  EXPECT_TRUE(is_planted_bug_detected("consensus.skip_recovery"));
}

TEST(RaftSafety, SupersededVoterRecoversDespiteACurrentDisk) {
  EXPECT_TRUE(RandomizedGroup(0).run_superseded_restart());
}

TEST(RaftSafety, FailsIfInconclusiveMajorityElectsWithoutASearch) {
  EXPECT_TRUE(is_planted_bug_detected("consensus.skip_search"));
}

// A server loses a tombstone with an old disk, or after it has left many further groups.
TEST(RaftSafety, HoldsWithoutTombstones) {
  const auto planted_bug = enable_planted_bug("consensus.forget_dismissal");
  expect_no_violation();
}

TEST(RaftSafety, CloneAndOriginalCannotFormTwoMajorities) {
  EXPECT_EQ(RandomizedGroup(0).run_split_clone(), "");
  const auto planted_bug = enable_planted_bug("consensus.ignore_relayed_sessions");
  EXPECT_NE(RandomizedGroup(0).run_split_clone(), "");
}

}  // namespace
}  // namespace fedpool::consensus
