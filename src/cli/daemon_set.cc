#include "cli/daemon_set.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <fstream>
#include <thread>

#include "base/file_descriptor.h"
#include "base/quantity.h"
#include "cli/files.h"

namespace fedpool::cli {
namespace {

using Path = std::filesystem::path;

constexpr int kInheritedLockDescriptor = 3;
constexpr Duration kExitTimeout = 15s;
constexpr Duration kExitPollInterval = 20ms;

Result<pid_t> spawn_process(std::vector<std::string> words, const Path& log_path, int lock_descriptor) {
  std::error_code error;
  std::string executable = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot read /proc/self/exe");
  std::vector<char*> argv{executable.data()};
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, lock_descriptor, kInheritedLockDescriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, kInheritedLockDescriptor + 1);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t process_id = 0;
  const int result = posix_spawn(&process_id, executable.c_str(), &actions, &attributes, argv.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (result != 0) return absl::ErrnoToStatus(result, "cannot start " + executable);
  return process_id;
}

bool is_unlocked(const Path& pid_path) {
  const FileDescriptor file(open(pid_path.c_str(), O_RDONLY | O_CLOEXEC));
  return !file.is_open() || flock(file.get(), LOCK_SH | LOCK_NB) == 0;
}

Status send_signal(const Path& pid_path, int signal_number) {
  const auto process_id = static_cast<pid_t>(parse_count(read_small_file(pid_path).value_or("")).value_or(0));
  if (process_id <= 0) return absl::DataLossError(pid_path.string() + " holds no process ID");
  if (kill(process_id, signal_number) != 0 && errno != ESRCH) {
    return absl::ErrnoToStatus(errno, "cannot stop " + pid_path.stem().string());
  }
  kill(process_id, SIGCONT);
  return absl::OkStatus();
}

}  // namespace

Status DaemonSet::start_daemon(const std::string& name, std::vector<std::string> words) {
  if (started_names_.contains(name)) return absl::OkStatus();
  FEDPOOL_RETURN_IF_ERROR(make_directory(directory_ / "run"));
  FEDPOOL_RETURN_IF_ERROR(make_directory(directory_ / "logs"));
  const Path pid_path = directory_ / "run" / (name + ".pid");
  const FileDescriptor file(open(pid_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  if (!file.is_open() || flock(file.get(), LOCK_EX | LOCK_NB) != 0 || ftruncate(file.get(), 0) != 0) {
    return errno == EWOULDBLOCK ? absl::OkStatus() : absl::ErrnoToStatus(errno, "cannot lock " + pid_path.string());
  }
  const Result<pid_t> process_id = spawn_process(std::move(words), get_log_path(name), file.get());
  if (!process_id.ok()) return process_id.status();
  child_names_[*process_id] = name;
  started_names_.insert(name);
  return dprintf(file.get(), "%d\n", *process_id) > 0 ? absl::OkStatus()
                                                      : absl::ErrnoToStatus(errno, "cannot write " + pid_path.string());
}

std::optional<DaemonSet::Exit> DaemonSet::reap_exited_daemon() {
  const auto child = child_names_.extract(waitpid(-1, nullptr, WNOHANG));
  if (child.empty()) return std::nullopt;
  Exit exit{.name = child.mapped(), .log_path = get_log_path(child.mapped())};
  std::ifstream log(exit.log_path);
  for (std::string line; std::getline(log, line);) exit.last_log_line = line;
  return exit;
}

void DaemonSet::kill_started_daemons() {
  for (const auto& [process_id, name] : child_names_) kill(process_id, SIGKILL);
  for (const auto& [process_id, name] : std::exchange(child_names_, {})) waitpid(process_id, nullptr, 0);
}

Result<size_t> DaemonSet::stop_all_daemons() {
  std::error_code error;
  std::vector<Path> pid_paths(std::filesystem::directory_iterator(directory_ / "run", error), {});
  if (error) {
    return absl::ErrnoToStatus(error.value(), directory_.string() + " is not a directory of 'fedpool cluster up'");
  }
  std::erase_if(pid_paths, is_unlocked);
  const size_t running_count = pid_paths.size();
  for (const int signal_number : {SIGTERM, SIGKILL}) {
    for (const Path& pid_path : pid_paths) FEDPOOL_RETURN_IF_ERROR(send_signal(pid_path, signal_number));
    const auto deadline = std::chrono::steady_clock::now() + kExitTimeout;
    while (!pid_paths.empty() && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kExitPollInterval);
      std::erase_if(pid_paths, is_unlocked);
    }
  }
  if (pid_paths.empty()) return running_count;
  return absl::DeadlineExceededError(pid_paths.front().stem().string() + " has not exited after SIGKILL");
}

Path DaemonSet::get_log_path(const std::string& name) const { return directory_ / "logs" / (name + ".log"); }

}  // namespace fedpool::cli
