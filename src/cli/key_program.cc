#include "cli/key_program.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/file_descriptor.h"
#include "runtime/condition.h"

namespace fedpool::cli {
namespace {

constexpr Duration kProgramTimeout = 10s;
constexpr Duration kExitPollInterval = 2ms;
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
  return std::string(absl::StripAsciiWhitespace(text));
}

}  // namespace

std::unique_ptr<KeyProgram> KeyProgram::create(Runtime& runtime, const Arguments& arguments) {
  if (!arguments.contains("--key-command")) return nullptr;
  return std::make_unique<KeyProgram>(runtime, arguments.get_text("--key-command"));
}

Task<Result<std::string>> KeyProgram::run_program(std::vector<std::string> words) {
  words.insert(words.begin(), program_);
  const auto make_error = [&](const std::string& cause) {
    return absl::UnavailableError(fmt::format("the key command `{}` has failed: {}", fmt::join(words, " "), cause));
  };
  const FileDescriptor output(memfd_create("key-output", MFD_CLOEXEC));
  const FileDescriptor errors(memfd_create("key-errors", MFD_CLOEXEC));
  if (!output.is_open() || !errors.is_open()) co_return make_error("no file descriptor is free");
  const Result<pid_t> process_id = spawn_program(words, output.get(), errors.get());
  if (!process_id.ok()) co_return make_error(get_message(process_id.status()));
  // A program in uninterruptible sleep must not block the event loop.
  absl::Cleanup kill_program = [group_id = *process_id] {
    kill(-group_id, SIGKILL);
    std::thread([group_id] { waitpid(group_id, nullptr, 0); }).detach();
  };
  const TimePoint deadline = runtime_.get_time() + kProgramTimeout;
  int wait_status = -1;
  while (waitpid(*process_id, &wait_status, WNOHANG) == 0) {
    if (runtime_.get_time() >= deadline) co_return make_error(fmt::format("no exit within {} s", kProgramTimeout / 1s));
    co_await sleep_for(runtime_, kExitPollInterval);
  }
  std::move(kill_program).Cancel();
  if (wait_status == 0) co_return read_prefix(output, kMaxOutputBytes);
  const std::string message = absl::Utf8SafeCEscape(read_prefix(errors, kMaxErrorBytes));
  co_return make_error(message.empty() ? "it has printed no error" : message);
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
