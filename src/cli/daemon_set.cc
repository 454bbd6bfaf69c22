#include "cli/daemon_set.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <array>
#include <charconv>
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

// Async-signal-safe.
bool write_process_id(int descriptor, pid_t process_id) {
  std::array<char, 16> line{};
  char* end = std::to_chars(line.begin(), line.end(), process_id).ptr;
  *end++ = '\n';
  return pwrite(descriptor, line.data(), end - line.data(), 0) > 0;
}

// Runs in the child of fork(), so it makes only async-signal-safe calls.
[[noreturn]] void execute_daemon(char* const* argv, int log_descriptor, int lock_descriptor) {
  // The parent may be killed before it writes the process ID.
  if (write_process_id(lock_descriptor, getpid()) && setsid() >= 0 &&
      dup2(open("/dev/null", O_RDONLY), STDIN_FILENO) >= 0 && dup2(log_descriptor, STDOUT_FILENO) >= 0 &&
      dup2(log_descriptor, STDERR_FILENO) >= 0 && dup2(lock_descriptor, kInheritedLockDescriptor) >= 0 &&
      fcntl(kInheritedLockDescriptor, F_SETFD, 0) == 0) {
    closefrom(kInheritedLockDescriptor + 1);
    execv(argv[0], argv);
  }
  constexpr std::string_view kMessage = "cannot execute the fedpool binary\n";
  std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
  _exit(EXIT_FAILURE);
}

Result<pid_t> spawn_process(std::vector<std::string> words, const Path& log_path, int lock_descriptor) {
  std::error_code error;
  std::string executable = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot read /proc/self/exe");
  std::vector<char*> argv{executable.data()};
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);

  const FileDescriptor log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log.is_open()) return absl::ErrnoToStatus(errno, "cannot open " + log_path.string());
  const pid_t process_id = fork();
  if (process_id == 0) execute_daemon(argv.data(), log.get(), lock_descriptor);
  if (process_id < 0) return absl::ErrnoToStatus(errno, "cannot start " + executable);
  return process_id;
}

bool is_unlocked(const Path& pid_path) {
  const FileDescriptor file(open(pid_path.c_str(), O_RDONLY | O_CLOEXEC));
  return !file.is_open() || flock(file.get(), LOCK_SH | LOCK_NB) == 0;
}

// Returns 0 if the file holds none.
pid_t read_process_id(const Path& pid_path) {
  return static_cast<pid_t>(parse_count(read_small_file(pid_path).value_or("")).value_or(0));
}

Status send_signal(const std::string& name, pid_t process_id, int signal_number) {
  if (kill(process_id, signal_number) != 0 && errno != ESRCH) {
    return absl::ErrnoToStatus(errno, "cannot stop " + name);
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
  return write_process_id(file.get(), *process_id) ? absl::OkStatus()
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
    std::set<Path> signalled_paths;
    const auto deadline = std::chrono::steady_clock::now() + kExitTimeout;
    while (!pid_paths.empty() && std::chrono::steady_clock::now() < deadline) {
      for (const Path& pid_path : pid_paths) {
        if (signalled_paths.contains(pid_path)) continue;
        // A process that is starting has not yet written its ID.
        const pid_t process_id = read_process_id(pid_path);
        if (process_id <= 0) continue;
        FEDPOOL_RETURN_IF_ERROR(send_signal(pid_path.stem(), process_id, signal_number));
        signalled_paths.insert(pid_path);
      }
      std::this_thread::sleep_for(kExitPollInterval);
      std::erase_if(pid_paths, is_unlocked);
    }
  }
  if (pid_paths.empty()) return running_count;
  if (read_process_id(pid_paths.front()) <= 0) {
    return absl::DataLossError(pid_paths.front().string() + " is locked but holds no process ID");
  }
  return absl::DeadlineExceededError(pid_paths.front().stem().string() + " has not exited after SIGKILL");
}

Path DaemonSet::get_log_path(const std::string& name) const { return directory_ / "logs" / (name + ".log"); }

}  // namespace fedpool::cli
