#include "simulation/seeded/seed_runner.h"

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
  uint64_t seed;
  CapturedOutput report;
  CapturedOutput errors;
};

[[noreturn]] void run_child(const Child& child, Focus focus, bool should_replay) {
  child.report.replace_descriptor(STDOUT_FILENO);
  child.errors.replace_descriptor(STDERR_FILENO);
  const rlimit no_core_file{};
  const rlimit cpu_limit{kCpuLimitSeconds, kCpuLimitSeconds + 1};
  check_system_call("setrlimit", setrlimit(RLIMIT_CORE, &no_core_file));
  check_system_call("setrlimit", setrlimit(RLIMIT_CPU, &cpu_limit));
  const SeedResult result = run_seed(child.seed, focus);
  fmt::print("{}", nlohmann::json{{"event_count", result.event_count},
                                  {"simulated_seconds", to_seconds(result.simulated_time)},
                                  {"replay_count", should_replay ? 1 : 0},
                                  {"coverage_counts", test_hooks::get_coverage_counts()}}
                       .dump());
  // The second run has other heap addresses, and so other hash table orders.
  FEDPOOL_CHECK(!should_replay || run_seed(child.seed, focus).trace_hash == result.trace_hash,
                "nondeterministic: the replay has another trace");
  std::exit(EXIT_SUCCESS);
}

void add_report(const nlohmann::json& report, RunTotals& totals) {
  totals.event_count += report.at("event_count").get<uint64_t>();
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

}  // namespace

RunTotals run_seeds(const RunnerOptions& options, const FailureHandler& handle_failure) {
  RunTotals totals;
  std::map<pid_t, Child> children;
  bool should_continue = true;
  while (true) {
    while (should_continue && totals.seed_count < options.seed_count && children.size() < options.job_count) {
      Child child{.seed = options.first_seed + totals.seed_count++};
      check_system_call("fflush", std::fflush(stdout));
      const pid_t process_id = check_system_call("fork", fork());
      if (process_id == 0) run_child(child, options.focus, child.seed % options.replay_interval == 0);
      children.emplace(process_id, std::move(child));
    }
    if (children.empty()) return totals;
    int wait_status = 0;
    rusage usage{};
    const auto finished = children.extract(check_system_call("wait4", wait4(-1, &wait_status, 0, &usage)));
    totals.cpu_seconds +=
        absl::ToDoubleSeconds(absl::DurationFromTimeval(usage.ru_utime) + absl::DurationFromTimeval(usage.ru_stime));
    if (wait_status == 0) {
      add_report(nlohmann::json::parse(finished.mapped().report.read_text()), totals);
    } else {
      ++totals.failure_count;
      should_continue &= handle_failure(finished.mapped().seed, describe_failure(finished.mapped(), wait_status));
    }
  }
}

}  // namespace fedpool::simulation
