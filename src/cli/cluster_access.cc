#include "cli/cluster_access.h"

#include <filesystem>

#include "base/log.h"
#include "base/task_scope.h"
#include "rpc/secret_file.h"
#include "runtime/condition.h"
#include "runtime/linux/blocking_call.h"
#include "runtime/linux/shared_memory.h"

namespace fedpool::cli {
namespace {

constexpr Duration kSecretPollInterval = 1s;

// The processes of one user in one network namespace share a link, whatever their --host.
rpc::LinkOptions load_link_options(const Arguments& arguments) {
  if (!arguments.contains("--link-rate")) return {};
  rpc::LinkOptions options{.bytes_per_second = static_cast<double>(arguments.get_number("--link-rate"))};
  const Result<HostMemoryPtr> memory = map_network_namespace_memory();
  if (!memory.ok()) {
    log_warning("--link-rate does not cover the other processes of this host: {}", get_message(memory.status()));
    return options;
  }
  static_assert(std::atomic<TimePoint>::is_always_lock_free && sizeof(rpc::LinkIdleTimes) <= sizeof(HostMemory));
  options.idle_times = {*memory, reinterpret_cast<rpc::LinkIdleTimes*>((*memory)->data())};
  return options;
}

// The file's system may hang, or be on a volume that this process serves. At its limit of tasks, the process reads the
// file itself, so that it still follows a rotation.
Task<Result<rpc::ClusterSecret>> reload_secret_file(BlockingThread& thread, std::string path) {
  const auto contents = std::make_shared<Result<rpc::SecretFile>>();
  const std::function<Status()> parse_file = [contents, path] {
    *contents = rpc::parse_secret_file(path);
    return absl::OkStatus();
  };
  if (!(co_await thread.run_function(parse_file)).ok()) parse_file().IgnoreError();
  FEDPOOL_CO_RETURN_IF_ERROR(contents->status());
  co_return (*contents)->to_secret();
}

Task<> poll_secret_file(LinuxRuntime& runtime, std::string path, rpc::ClusterSecret secret, rpc::Endpoint* endpoint) {
  BlockingThread thread(runtime);
  for (Status previous_status;;) {
    co_await sleep_until(runtime, runtime.get_next_tick(kSecretPollInterval));
    const Result<rpc::ClusterSecret> loaded = co_await reload_secret_file(thread, path);
    Status status = loaded.status();
    if (loaded.ok() && loaded->get_subject().has_value() != secret.get_subject().has_value()) {
      status = absl::FailedPreconditionError("a change between a secret and a gateway credential needs a restart");
    } else if (loaded.ok() && loaded->get_keys() != secret.get_keys()) {
      // A paused process can miss every step of a rotation, so the file need not share a key with `secret`.
      secret.replace_keys(*loaded);
      log_info("loaded the changed secret file {}", path);
      if (endpoint != nullptr) endpoint->review_links();
    }
    if (status != std::exchange(previous_status, status) && !status.ok()) {
      log_warning("keeping the present secret instead of {}: {}", path, get_message(status));
    }
  }
}

}  // namespace

Status require_join_addresses(const Arguments& arguments) {
  if (arguments.contains("--join")) return absl::OkStatus();
  return absl::InvalidArgumentError(
      "missing --join (or FEDPOOL_JOIN); after 'fedpool cluster up --dir DIR', run '. DIR/env'");
}

Result<rpc::EndpointOptions> load_endpoint_options(const Arguments& arguments) {
  if (!arguments.contains("--secret-file")) {
    return absl::InvalidArgumentError(
        "missing --secret-file (or FEDPOOL_SECRET_FILE); for a new cluster, run 'fedpool secret create PATH'");
  }
  const Result<rpc::ClusterSecret> secret = rpc::read_secret_file(arguments.get_text("--secret-file"));
  if (!secret.ok()) return secret.status();
  return rpc::EndpointOptions{.secret = *secret,
                              .encrypts_local_links = arguments.is_enabled("--encrypt-local-links"),
                              .uses_unix_links = arguments.is_enabled("--unix-links"),
                              .link = load_link_options(arguments)};
}

Task<> follow_secret_file(LinuxRuntime& runtime, std::string path, rpc::ClusterSecret secret, rpc::Endpoint* endpoint) {
  TaskScope polls;
  // A pipe can be read only once.
  if (std::error_code error; std::filesystem::is_regular_file(path, error))
    polls.spawn(poll_secret_file(runtime, std::move(path), std::move(secret), endpoint));
  for (;; co_await sleep_until(runtime, runtime.get_next_tick(kSecretPollInterval))) {
    if (endpoint != nullptr) endpoint->review_links();
  }
}

Parameter make_link_rate_parameter() {
  return {.name = "--link-rate",
          .type = ValueType::kLinkRate,
          .help =
              "Rate of this host's network link, such as 10Gbit/s; give the same to all its servers and gateways "
              "[default: unlimited]",
          .environment_variable = "FEDPOOL_LINK_RATE"};
}

Parameter make_busy_poll_parameter(std::string default_value) {
  return {
      .name = "--busy-poll",
      .type = ValueType::kDuration,
      .help = "Under dense load, poll for this long before sleeping; 0 saves CPU time, 5ms gives the lowest latency",
      .default_value = std::move(default_value),
      .allows_zero = true};
}

}  // namespace fedpool::cli
