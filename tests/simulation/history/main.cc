#include <fmt/core.h>

#include <fstream>

#include "simulation/history/history_file.h"

int main(int argument_count, char** arguments) {
  using namespace fedpool;
  constexpr int kViolationExitCode = 1;
  constexpr int kUndecidedExitCode = 2;

  simulation::HistoryByVolume histories;
  for (const char* path : std::span(arguments, argument_count).subspan(1)) {
    std::ifstream input(path);
    if (const Status status = read_history(input, histories); !status.ok()) {
      fmt::print(stderr, "{}: {}\n", path, get_message(status));
      return kUndecidedExitCode;
    }
  }
  if (histories.empty()) {
    fmt::print(stderr, "no operations to check\nusage: fedpool_check_history FILE.jsonl...\n");
    return kUndecidedExitCode;
  }
  for (const auto& [volume, history] : histories) {
    const Status status = check_linearizability(history);
    fmt::print("volume {:?}, {} operations: {}\n", volume, history.size(),
               status.ok() ? "linearizable" : get_message(status));
    if (!status.ok()) return absl::IsDataLoss(status) ? kViolationExitCode : kUndecidedExitCode;
  }
  return 0;
}
