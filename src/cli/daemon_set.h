#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/status.h"

namespace fedpool::cli {

// Background processes of this executable, which outlive the caller. Process NAME logs to DIRECTORY/logs/NAME.log and
// holds a lock on DIRECTORY/run/NAME.pid, so that a reused process ID is never mistaken for it.
class DaemonSet {
 public:
  explicit DaemonSet(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Does nothing if the process is running. `words` exclude the program name.
  Status start_daemon(const std::string& name, std::vector<std::string> words);
  // Fails with the last log line of a process that this object started and that has exited.
  Status check_started_daemons();
  void kill_started_daemons();
  // Sends SIGTERM to every running process, and SIGKILL after a timeout. Returns their number once they have exited.
  Result<size_t> stop_all_daemons();

 private:
  [[nodiscard]] std::filesystem::path get_log_path(const std::string& name) const;

  std::filesystem::path directory_;
  std::map<pid_t, std::string> started_names_;
};

}  // namespace fedpool::cli
