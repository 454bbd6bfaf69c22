#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/test_hooks.h"
#include "simulation/seeded/fault_injector.h"
#include "simulation/seeded/seed_run.h"
#include "simulation/seeded/seed_runner.h"

namespace fedpool::simulation {
namespace {

bool simulate_seeds(const RunnerOptions& options, const std::map<uint64_t, std::string>& expected_failures) {
  size_t expected_count = 0;
  const RunTotals totals = run_seeds(options, [&](uint64_t seed, std::string_view output) {
    fmt::print("seed {} failed ({}): {}", seed, describe_scenario(draw_scenario(seed, options.focus)), output);
    const auto expected = expected_failures.find(seed);
    if (expected != expected_failures.end() && output.find(expected->second) != std::string_view::npos)
      ++expected_count;
    return true;
  });
  size_t covered_count = 0;
  for (const auto& [name, count] : totals.coverage_counts) {
    fmt::print("{:>14} {}\n", count, name);
    if (count > 0) ++covered_count;
  }
  if (totals.failure_count > 0)
    fmt::print("replay a seed with: FEDPOOL_LOG=debug fedpool_simulate [--focus NAME] --replay SEED\n");
  fmt::print(
      "seeds={} failed={} replayed={} covered={}/{} events={} trace_hash={:016x} simulated_hours={:.1f} "
      "cpu_seconds_per_seed={:.3f}\n",
      totals.seed_count, totals.failure_count, totals.replay_count, covered_count, totals.coverage_counts.size(),
      totals.event_count, totals.trace_hash, totals.simulated_seconds / 3600, totals.cpu_seconds / totals.seed_count);
  if (expected_count < expected_failures.size())
    fmt::print("a seed of --expected-failure did not fail with its text\n");
  return totals.failure_count == expected_count && expected_count == expected_failures.size();
}

// Runs seeds until one has the violation and passes without the bug. Returns a description of the first such seed.
// An empty `violation` matches any violation of safety.
std::optional<std::string> find_planted_bug(RunnerOptions options, std::string_view violation, bool& is_enabled) {
  while (options.seed_count > 0) {
    std::map<uint64_t, std::string> messages;
    is_enabled = true;
    const RunTotals totals = run_seeds(options, [&](uint64_t seed, std::string_view output) {
      const auto has_text = [&](std::string_view text) { return output.find(text) != std::string_view::npos; };
      if (violation.empty() ? has_text("liveness: ") : !has_text(violation)) return true;
      messages[seed] = output.substr(0, output.find('\n'));
      return false;
    });
    is_enabled = false;
    for (const auto& [seed, message] : messages) {
      const RunTotals control =
          run_seeds({.first_seed = seed, .focus = options.focus}, [](uint64_t, std::string_view) { return false; });
      if (control.failure_count == 0) return fmt::format("caught by seed {}: {}", seed, message);
    }
    options.first_seed += totals.seed_count;
    options.seed_count -= totals.seed_count;
  }
  return std::nullopt;
}

bool find_planted_bugs(const RunnerOptions& options, const std::vector<std::string>& names,
                       std::string_view violation) {
  size_t caught_count = 0;
  for (const std::string& name : names) {
    const std::optional<std::string> description =
        find_planted_bug(options, violation, test_hooks::get_planted_bugs().at(name));
    fmt::print("{}: {}\n", name, description.value_or("not caught"));
    if (description) ++caught_count;
  }
  fmt::print("planted_bugs={} caught={}\n", names.size(), caught_count);
  return caught_count == names.size();
}

}  // namespace
}  // namespace fedpool::simulation

int main(int argument_count, char** arguments) {
  using namespace fedpool;
  simulation::RunnerOptions options{.seed_count = 1000, .job_count = std::thread::hardware_concurrency()};
  std::optional<uint64_t> replay_seed;
  std::string planted_bug;
  std::vector<std::string> bugs_to_find;
  std::string violation;
  std::map<uint64_t, std::string> expected_failures;

  CLI::App app("Runs fedpool clusters under seeded faults in simulated time. Exits with 1 if a check fails.");
  app.option_defaults()->always_capture_default();
  app.add_option("--first-seed", options.first_seed, "The first seed")->check(CLI::NonNegativeNumber);
  app.add_option("--seed-count", options.seed_count, "The number of consecutive seeds")->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "The number of seeds to run at a time")->check(CLI::PositiveNumber);
  app.add_option("--batch-size", options.batch_size, "The number of seeds per child process")
      ->check(CLI::Range(1, 100));
  app.add_option("--replay-interval", options.replay_interval, "Check the determinism of every Nth seed")
      ->check(CLI::PositiveNumber);
  app.add_option("--replay", replay_seed, "Run one seed in this process; FEDPOOL_LOG=debug or info prints its log");
  using enum simulation::Focus;
  const std::map<std::string, simulation::Focus> focus_by_name{{"none", kNone},
                                                               {"connections", kConnections},
                                                               {"small_groups", kSmallGroups},
                                                               {"small_metadata", kSmallMetadata},
                                                               {"contention", kContention},
                                                               {"identities", kIdentities},
                                                               {"lost_voters", kLostVoters},
                                                               {"former_voters", kFormerVoters},
                                                               {"large_fleet", kLargeFleet},
                                                               {"skew", kSkew},
                                                               {"two_copies", kTwoCopies},
                                                               {"stale_layouts", kStaleLayouts},
                                                               {"slow_takeovers", kSlowTakeovers},
                                                               {"damaged_blocks", kDamagedBlocks},
                                                               {"removals", kRemovals},
                                                               {"mistaken_removals", kMistakenRemovals},
                                                               {"silence_in_moves", kSilenceInMoves},
                                                               {"single_failures", kSingleFailures},
                                                               {"absent_racks", kAbsentRacks},
                                                               {"slow_repairs", kSlowRepairs},
                                                               {"lost_racks", kLostRacks},
                                                               {"declarations", kDeclarations},
                                                               {"many_gateways", kManyGateways},
                                                               {"lost_blocks", kLostBlocks},
                                                               {"late_volumes", kLateVolumes},
                                                               {"failed_writes", kFailedWrites},
                                                               {"full_disks", kFullDisks},
                                                               {"log_devices", kLogDevices},
                                                               {"snapshots", kSnapshots},
                                                               {"clones", kClones},
                                                               {"exclusive", kExclusive},
                                                               {"encryption", kEncryption},
                                                               {"sector_writes", kSectorWrites},
                                                               {"guests", kGuests},
                                                               {"old_disks", kOldDisks},
                                                               {"restored_hosts", kRestoredHosts},
                                                               {"large_volumes", kLargeVolumes}};
  app.add_option("--focus", options.focus, "Draw only scenarios of one rare kind")
      ->transform(CLI::CheckedTransformer(focus_by_name));
  app.add_option("--planted-bug", planted_bug, "Enable a bug")->check(CLI::IsMember(test_hooks::get_planted_bugs()));
  app.add_option("--find-planted-bugs", bugs_to_find,
                 "Require that each of these bugs violates safety in one of the seeds")
      ->check(CLI::IsMember(test_hooks::get_planted_bugs()));
  app.add_flag("--irreversible-writes", fedpool::simulation::are_writes_irreversible,
               "Retain no overwritten version; some seeds then show a known issue");
  app.add_option("--violation", violation, "With --find-planted-bugs: require a failure with this text instead");
  app.add_option("--expected-failure", expected_failures,
                 "A seed that shows a known issue, and the text of its failure");
  CLI11_PARSE(app, argument_count, arguments);

  simulation::register_fault_counters();
  if (!planted_bug.empty()) test_hooks::get_planted_bugs().at(planted_bug) = true;
  if (replay_seed) {
    const simulation::SeedResult result = simulation::run_seed(*replay_seed, options.focus);
    fmt::print("seed {} passed: trace_hash={:016x} events={}\n", *replay_seed, result.trace_hash, result.event_count);
    return EXIT_SUCCESS;
  }
  const bool has_passed = bugs_to_find.empty() ? simulation::simulate_seeds(options, expected_failures)
                                               : simulation::find_planted_bugs(options, bugs_to_find, violation);
  return has_passed ? EXIT_SUCCESS : EXIT_FAILURE;
}
