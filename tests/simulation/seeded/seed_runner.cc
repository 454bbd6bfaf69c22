#include "simulation/seeded/seed_runner.h"

#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/file_descriptor.h"
#include "base/test_hooks.h"
#include "simulation/seeded/seed_run.h"

namespace fedpool::simulation {
namespace {

constexpr rlim_t kCpuLimitSeconds = 120;
constexpr uint64_t kProgressInterval = 20'000;

template <typename Value>
Value check_system_call(std::string_view name, Value result) {
  FEDPOOL_CHECK(result >= 0, "{} failed: {}", name, std::strerror(errno));
  return result;
}

// An anonymous file that collects one output stream of a child.
class CapturedOutput {
 public:
  void replace_descriptor(int descriptor) const { check_system_call("dup2", dup2(file_.get(), descriptor)); }

  [[nodiscard]] std::string read_text() const {
    std::string text(check_system_call("lseek", lseek(file_.get(), 0, SEEK_END)), '\0');
    check_system_call("pread", pread(file_.get(), text.data(), text.size(), 0));
    return text;
  }

 private:
  FileDescriptor file_{check_system_call("memfd_create", memfd_create("seed_output", 0))};
};

struct Child {
  uint64_t first_seed;
  uint64_t end_seed;
  CapturedOutput report;  // One line for each seed that has passed.
  CapturedOutput errors;
};

void run_and_report_seed(uint64_t seed, const RunnerOptions& options) {
  for (auto& [name, count] : test_hooks::get_coverage_counts()) count = 0;
  const bool should_replay = seed % options.replay_interval == 0;
  const SeedResult result = run_seed(seed, options.focus);
  const nlohmann::json report{{"event_count", result.event_count},
                              {"simulated_seconds", to_seconds(result.simulated_time)},
                              {"trace_hash", result.trace_hash},
                              {"replay_count", should_replay ? 1 : 0},
                              {"coverage_counts", test_hooks::get_coverage_counts()}};
  // The second run has other heap addresses, and so other hash table orders.
  FEDPOOL_CHECK(!should_replay || run_seed(seed, options.focus).trace_hash == result.trace_hash,
                "nondeterministic: the replay has another trace");
  fmt::print("{}\n", report.dump());
  check_system_call("fflush", std::fflush(stdout));
}

[[noreturn]] void run_child(const Child& child, const RunnerOptions& options) {
  child.report.replace_descriptor(STDOUT_FILENO);
  child.errors.replace_descriptor(STDERR_FILENO);
  const rlimit no_core_file{};
  const rlimit cpu_limit{kCpuLimitSeconds, kCpuLimitSeconds + 1};
  check_system_call("setrlimit", setrlimit(RLIMIT_CORE, &no_core_file));
  check_system_call("setrlimit", setrlimit(RLIMIT_CPU, &cpu_limit));
  for (uint64_t seed = child.first_seed; seed < child.end_seed; ++seed) run_and_report_seed(seed, options);
  std::exit(EXIT_SUCCESS);
}

void add_report(const nlohmann::json& report, RunTotals& totals) {
  totals.event_count += report.at("event_count").get<uint64_t>();
  totals.trace_hash += report.at("trace_hash").get<uint64_t>();
  totals.replay_count += report.at("replay_count").get<uint64_t>();
  totals.simulated_seconds += report.at("simulated_seconds").get<double>();
  for (const auto& [name, count] : report.at("coverage_counts").items()) {
    totals.coverage_counts[name] += count.get<uint64_t>();
  }
}

std::string describe_failure(const Child& child, int wait_status) {
  std::string text = child.errors.read_text();
  if (text.empty() && WIFSIGNALED(wait_status)) text = fmt::format("signal: {}\n", strsignal(WTERMSIG(wait_status)));
  return text;
}

class SeedRunner {
 public:
  SeedRunner(const RunnerOptions& options, const FailureHandler& handle_failure)
      : options_(options), handle_failure_(handle_failure) {}

  RunTotals run_seeds() {
    while (true) {
      while (should_continue_ && totals_.seed_count < options_.seed_count && children_.size() < options_.job_count) {
        start_next_batch();
      }
      if (children_.empty()) return totals_;
      collect_child();
    }
  }

 private:
  void start_next_batch() {
    const uint64_t first_seed = options_.first_seed + totals_.seed_count;
    const uint64_t seed_count = std::min(options_.batch_size, options_.seed_count - totals_.seed_count);
    start_child(first_seed, first_seed + seed_count);
    totals_.seed_count += seed_count;
    if (totals_.seed_count % kProgressInterval < seed_count) {
      fmt::print(stderr, "started={} failed={}\n", totals_.seed_count, totals_.failure_count);
    }
  }

  void start_child(uint64_t first_seed, uint64_t end_seed) {
    Child child{.first_seed = first_seed, .end_seed = end_seed};
    check_system_call("fflush", std::fflush(stdout));
    const pid_t process_id = check_system_call("fork", fork());
    if (process_id == 0) run_child(child, options_);
    children_.emplace(process_id, std::move(child));
  }

  void collect_child() {
    int wait_status = 0;
    rusage usage{};
    const auto finished = children_.extract(check_system_call("wait4", wait4(-1, &wait_status, 0, &usage)));
    const Child& child = finished.mapped();
    totals_.cpu_seconds +=
        absl::ToDoubleSeconds(absl::DurationFromTimeval(usage.ru_utime) + absl::DurationFromTimeval(usage.ru_stime));
    const std::vector<std::string> reports = absl::StrSplit(child.report.read_text(), '\n', absl::SkipEmpty());
    // A failure after the last report, such as a leak, counts against the last seed.
    const size_t max_passed_count = child.end_seed - child.first_seed - (wait_status == 0 ? 0 : 1);
    const size_t passed_count = std::min(reports.size(), max_passed_count);
    for (size_t index = 0; index < passed_count; ++index) add_report(nlohmann::json::parse(reports[index]), totals_);
    const uint64_t failed_seed = child.first_seed + passed_count;
    if (failed_seed == child.end_seed) return;
    ++totals_.failure_count;
    should_continue_ &= handle_failure_(failed_seed, describe_failure(child, wait_status));
    if (failed_seed + 1 < child.end_seed) start_child(failed_seed + 1, child.end_seed);
  }

  const RunnerOptions& options_;
  const FailureHandler& handle_failure_;
  RunTotals totals_;
  std::map<pid_t, Child> children_;
  bool should_continue_ = true;
};

}  // namespace

RunTotals run_seeds(const RunnerOptions& options, const FailureHandler& handle_failure) {
  return SeedRunner(options, handle_failure).run_seeds();
}

}  // namespace fedpool::simulation
