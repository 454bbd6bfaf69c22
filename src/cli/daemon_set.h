#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"

namespace fedpool::cli {

// Background processes of this executable, which outlive the caller. Process NAME logs to DIRECTORY/logs/NAME.log and
// holds a lock on DIRECTORY/run/NAME.pid, so that a reused process ID is never mistaken for it.
class DaemonSet {
 public:
  struct Exit {
    std::string name;
    std::filesystem::path log_path;
    std::string last_log_line;
  };

  explicit DaemonSet(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Does nothing if the process is running, or if this object has started it before. `words` exclude the program name.
  Status start_daemon(const std::string& name, std::vector<std::string> words);
  // Returns a process that this object started and that has exited, each one once.
  std::optional<Exit> reap_exited_daemon();
  void kill_started_daemons();
  // Sends SIGTERM to every running process, and SIGKILL after a timeout. Returns their number once they have exited.
  Result<size_t> stop_all_daemons();

 private:
  [[nodiscard]] std::filesystem::path get_log_path(const std::string& name) const;

  std::filesystem::path directory_;
  std::map<pid_t, std::string> child_names_;
  std::set<std::string> started_names_;
};

}  // namespace fedpool::cli
