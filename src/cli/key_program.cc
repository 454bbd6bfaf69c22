#include "cli/key_program.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <mutex>

#include "base/export_name.h"
#include "base/file_descriptor.h"
#include "base/names.h"
#include "runtime/linux/blocking_call.h"
#include "runtime/timeout.h"

namespace fedpool::cli {
namespace {

constexpr Duration kProgramTimeout = 10s;
constexpr Duration kThreadPollInterval = 20ms;
constexpr size_t kMinSecretLength = 32;
constexpr size_t kMaxOutputBytes = 64 * kMiB;
constexpr size_t kMaxErrorBytes = 500;

// The program leads a process group, and inherits no blocked or ignored signal.
Result<pid_t> spawn_program(std::vector<std::string> words, int output_descriptor, int error_descriptor) {
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, error_descriptor, STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETPGROUP);
  pid_t process_id = 0;
  const int error = posix_spawnp(&process_id, argv[0], &actions, &attributes, argv.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return absl::ErrnoToStatus(error, "cannot start it");
  return process_id;
}

std::string read_prefix(const FileDescriptor& file, size_t max_bytes) {
  std::string text(std::min<size_t>(lseek(file.get(), 0, SEEK_END), max_bytes), '\0');
  text.resize(std::max<ssize_t>(pread(file.get(), text.data(), text.size(), 0), 0));
  absl::StripAsciiWhitespace(&text);  // A copy would leave a secret in freed memory.
  return text;
}

// One run of the program, shared by the event loop and the thread that waits for it. Even its start can block, because
// posix_spawnp() returns only once the program's file is open.
class ProgramRun {
 public:
  // Fails with the cause as its message.
  Status run_until_exit(std::vector<std::string> words) {
    if (!output_.is_open() || !errors_.is_open()) return absl::UnavailableError("no file descriptor is free");
    const Result<pid_t> process_id = spawn_program(std::move(words), output_.get(), errors_.get());
    FEDPOOL_RETURN_IF_ERROR(process_id.status());
    set_group_id(*process_id);
    // The process keeps its ID until kill_program() can no longer use it.
    siginfo_t exit_info{};
    while (waitid(P_PID, *process_id, &exit_info, WEXITED | WNOWAIT) != 0 && errno == EINTR) continue;
    set_group_id(0);
    int wait_status = -1;
    waitpid(*process_id, &wait_status, 0);
    if (wait_status == 0) return absl::OkStatus();
    const std::string message = escape_control_characters(read_prefix(errors_, kMaxErrorBytes));
    return absl::UnavailableError(message.empty() ? "it has printed no error" : message);
  }

  // Also applies to a program that starts later.
  void kill_program() {
    const std::scoped_lock lock(mutex_);
    is_cancelled_ = true;
    if (group_id_ != 0) kill(-group_id_, SIGKILL);
  }

  [[nodiscard]] std::string read_output() const { return read_prefix(output_, kMaxOutputBytes); }

 private:
  void set_group_id(pid_t group_id) {
    const std::scoped_lock lock(mutex_);
    group_id_ = group_id;
    if (is_cancelled_ && group_id_ != 0) kill(-group_id_, SIGKILL);
  }

  FileDescriptor output_{memfd_create("key-output", MFD_CLOEXEC)};
  FileDescriptor errors_{memfd_create("key-errors", MFD_CLOEXEC)};
  std::mutex mutex_;
  pid_t group_id_ = 0;
  bool is_cancelled_ = false;
};

}  // namespace

std::unique_ptr<KeyProgram> KeyProgram::create(LinuxRuntime& runtime, const Arguments& arguments) {
  if (!arguments.contains("--key-command")) return nullptr;
  return std::make_unique<KeyProgram>(runtime, arguments.get_text("--key-command"));
}

Task<Result<std::string>> KeyProgram::run_program(std::vector<std::string> words) {
  const auto volume = parse_unique_volume_id(words.back());
  const std::string pool_key = volume ? std::to_string(to_number(volume->first)) : "";
  words.insert(words.begin(), program_);
  const auto make_error = [&](const std::string& cause) {
    return absl::UnavailableError(fmt::format("the key command `{}` has failed: {}", fmt::join(words, " "), cause));
  };
  const auto run_on_free_thread = [&]() -> Task<Result<std::string>> {
    PoolQuota::Charge charge = thread_quota_.try_charge(pool_key, 1);
    for (; !charge; charge = thread_quota_.try_charge(pool_key, 1)) co_await sleep_for(runtime_, kThreadPollInterval);
    const auto run = std::make_shared<ProgramRun>();
    const absl::Cleanup kill_program = [&] { run->kill_program(); };
    std::function<Status()> function = [run, words, charge] { return run->run_until_exit(words); };
    const Status status = co_await run_on_thread(runtime_, std::move(function));
    if (!status.ok()) co_return make_error(get_message(status));
    co_return run->read_output();
  };
  auto output = co_await run_with_timeout(runtime_, kProgramTimeout, run_on_free_thread());
  if (!output) co_return make_error(fmt::format("no exit within {} s", kProgramTimeout / 1s));
  co_return *std::move(output);
}

Task<Status> KeyProgram::create_key(std::string key_id) {
  std::vector<std::string> words{"create", key_id};
  co_return (co_await run_program(std::move(words))).status();
}

Task<Result<std::string>> KeyProgram::get_secret(std::string key_id) {
  std::vector<std::string> words{"get", key_id};
  Result<std::string> secret = co_await run_program(std::move(words));
  if (!secret.ok() || (secret->size() >= kMinSecretLength && std::ranges::all_of(*secret, absl::ascii_isgraph)))
    co_return secret;
  co_return absl::FailedPreconditionError(
      fmt::format("the key command `{} get {}` must print one word of at least {} ASCII characters", program_, key_id,
                  kMinSecretLength));
}

Task<Status> KeyProgram::destroy_key(std::string key_id) {
  std::vector<std::string> words{"destroy", key_id};
  co_return (co_await run_program(std::move(words))).status();
}

Task<Result<std::vector<std::string>>> KeyProgram::list_key_ids() {
  std::vector<std::string> words{"list"};
  const Result<std::string> output = co_await run_program(std::move(words));
  FEDPOOL_CO_RETURN_IF_ERROR(output.status());
  co_return std::vector<std::string>(absl::StrSplit(*output, absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty()));
}

Parameter make_key_command_parameter(bool is_required) {
  return {.name = "--key-command",
          .type = ValueType::kPath,
          .help =
              "Program that stores the keys of encrypted pools, such as /usr/libexec/fedpool/fedpool-key-directory; "
              "all gateways need "
              "the same keys",
          .is_required = is_required,
          .environment_variable = "FEDPOOL_KEY_COMMAND",
          .value_name = "PROGRAM"};
}

}  // namespace fedpool::cli
