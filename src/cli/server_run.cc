#include <sys/utsname.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/checksum.h"
#include "base/huge_page_pool.h"
#include "base/log.h"
#include "base/quantity.h"
#include "base/task_scope.h"
#include "cli/advertised_address.h"
#include "cli/cluster_access.h"
#include "cli/commands.h"
#include "cli/files.h"
#include "cli/host_record_file.h"
#include "cli/local_addresses.h"
#include "cli/server_device.h"
#include "cli/service_manager.h"
#include "client/server_task_runner.h"
#include "runtime/condition.h"
#include "runtime/emulated_device.h"
#include "server/server.h"

namespace fedpool::cli {
namespace {

// Containers often lack a machine identifier, and cloned images share one.
uint32_t compute_host_id() {
  utsname system{};
  uname(&system);
  const std::string identity = read_small_file("/etc/machine-id").value_or("") + system.nodename;
  return std::max(1U, compute_crc32c(to_bytes(identity)));
}

constexpr Duration kDefaultRebootTime = 5min;
constexpr Duration kMaxRebootTime = 1h;
constexpr Duration kSlowdownPollInterval = 250ms;
constexpr Duration kDevicePollInterval = 250ms;

std::string get_server_name(const Arguments& arguments) {
  if (arguments.contains("--name")) return arguments.get_text("--name");
  const Address address = arguments.get_text("--listen");
  return get_host_name() + "-" +
         (arguments.contains("--instance") ? arguments.get_text("--instance") : address.substr(address.rfind(':') + 1));
}

Duration get_reboot_time(const Arguments& arguments) {
  if (arguments.contains("--reboot-time")) return arguments.get_duration("--reboot-time");
  return arguments.contains("--host") ? kDefaultRebootTime : 0s;
}

Task<> follow_slowdown_file(Runtime& runtime, EmulatedDevice& device, DeviceProfile profile, std::string path) {
  for (int previous_factor = 1;; co_await sleep_for(runtime, kSlowdownPollInterval)) {
    const int factor = std::clamp<uint64_t>(parse_count(read_small_file(path).value_or("")).value_or(1), 1, 100'000);
    device.set_profile({profile.iops / factor, profile.bandwidth_bytes_per_second / factor, profile.latency * factor});
    // The backlog of an emulated stall would take hours.
    if (std::exchange(previous_factor, factor) > factor) device.clear_queue();
  }
}

Task<Status> serve_until_stopped(LinuxRuntime& runtime, Device& device, server::ServerOptions options,
                                 AdvertisedAddress& address, Task<> termination) {
  std::optional<Status> exit_status;
  Condition stop_requested(runtime);
  const auto request_stop = [&](const Status& status) {
    exit_status = status;
    stop_requested.notify_all();
  };
  options.handle_fatal_error = request_stop;
  const Result<std::unique_ptr<server::Server>> server = co_await server::start_server(runtime, device, options);
  if (!server.ok()) co_return server.status();
  log_info("fedpool {} server {} in rack {} serves {} at {}: {} IOPS, {}, latency {}", FEDPOOL_VERSION, options.name,
           options.rack, format_size(device.get_size_bytes()), options.advertised_address,
           format_count(options.profile.iops), format_byte_rate(options.profile.bandwidth_bytes_per_second),
           format_duration(options.profile.latency));
  notify_service_manager("READY=1");
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    co_await Task<>(std::move(termination));
    co_await (*server)->prepare_shutdown();
    log_info("server {} stopped", options.name);
    request_stop(absl::OkStatus());
  });
  scope.spawn([&]() -> Task<> {
    co_await (*server)->wait_for_removal();
    const char* advice = (*server)->get_ledger().get_grants().empty()
                             ? "to add it as a new server, erase its --data-dir and any --device"
                             : "its disk still has data, so keep it until every pool is healthy and checked";
    request_stop(absl::InvalidArgumentError(fmt::format("server {} {}{}", options.name, kRemovalExitMessage, advice)));
  });
  scope.spawn([&]() -> Task<> {
    co_await address.wait_for_change(runtime);
    co_await (*server)->prepare_shutdown();
    request_stop(absl::OkStatus());
  });
  while (!exit_status) co_await stop_requested.wait();
  co_return *exit_status;
}

// udev creates the device node before it sets its owner.
void wait_for_device(const std::string& flag, const std::string& path) {
  const auto is_accessible = [&] { return access(path.c_str(), R_OK | W_OK) == 0; };
  if (is_accessible()) return;
  log_warning("waiting for {} {}: {}", flag, path, strerror(errno));
  notify_service_manager("STATUS=Waiting for " + path);
  while (!is_accessible()) std::this_thread::sleep_for(kDevicePollInterval);
  notify_service_manager("STATUS=");
}

// Returns when the server stops, or when `address` changes.
Status serve_at_address(const Arguments& arguments, const rpc::EndpointOptions& endpoint_options,
                        AdvertisedAddress& address) {
  const Result<std::unique_ptr<LinuxRuntime>> created_runtime =
      LinuxRuntime::create(arguments.get_duration("--busy-poll"));
  if (!created_runtime.ok()) return created_runtime.status();
  LinuxRuntime& runtime = **created_runtime;
  const Result<std::unique_ptr<Device>> device = open_server_device(runtime, arguments);
  if (!device.ok()) return device.status();
  const Result<std::unique_ptr<Device>> log_device = open_log_device(runtime, arguments);
  if (!log_device.ok()) return log_device.status();
  address.save_host();
  Task<> termination = runtime.wait_for_termination_signal();
  const Result<DeviceProfile> profile =
      runtime.run(resolve_device_profile(runtime, **device, log_device->get(), arguments));
  if (!profile.ok()) return profile.status();

  const bool is_emulated = arguments.is_enabled("--emulate-device");
  EmulatedDevice emulated_device(runtime, **device, *profile);
  std::optional<EmulatedDevice> emulated_log_device;
  if (is_emulated && *log_device) emulated_log_device.emplace(runtime, **log_device, *profile);
  TaskScope scope;
  scope.spawn(follow_secret_file(runtime, arguments.get_text("--secret-file"), endpoint_options.secret, nullptr));
  if (arguments.contains("--slowdown-file")) {
    scope.spawn(follow_slowdown_file(runtime, emulated_device, *profile, arguments.get_text("--slowdown-file")));
  }
  std::error_code path_error;
  const std::filesystem::path device_path = std::filesystem::canonical(get_device_path(arguments), path_error);
  server::ServerOptions options{
      .name = get_server_name(arguments),
      .rack = arguments.get_text("--rack"),
      .host = arguments.get_text("--host"),
      .reboot_time = get_reboot_time(arguments),
      .listen_address = arguments.get_text("--listen"),
      .advertised_address = address.get_address(),
      .join_addresses = arguments.get_items("--join"),
      .secret = endpoint_options.secret,
      .profile = *profile,
      .memory_limit_bytes = arguments.get_number("--memory-limit"),
      .encrypts_local_links = endpoint_options.encrypts_local_links,
      .uses_unix_links = endpoint_options.uses_unix_links,
      .link = endpoint_options.link,
      .rack_link_bytes_per_second = static_cast<double>(arguments.get_number("--rack-link-rate")),
      .device_path = device_path,
      .host_id = compute_host_id(),
      .open_host_record = std::bind_front(make_host_record_file, std::ref(runtime),
                                          arguments.get_text("--host-record-dir"), device_path),
      .trusts_host_record = arguments.is_enabled("--trust-host-record")};
  options.factories.make_task_runner = client::make_server_task_runner;
  if (arguments.contains("--write-cost"))
    options.write_cost = market::parse_write_cost(arguments.get_text("--write-cost")).value();
  options.log_device = emulated_log_device ? &*emulated_log_device : log_device->get();
  return runtime.run(
      serve_until_stopped(runtime, is_emulated ? emulated_device : **device, options, address, std::move(termination)));
}

Status run_server(const Arguments& given_arguments) {
  std::signal(SIGHUP, SIG_IGN);
  reserve_huge_page_heap();
  Arguments arguments = given_arguments;
  if (arguments.contains("--instance")) {
    arguments.set_default("--data-dir", {.text = "/var/lib/fedpool/" + arguments.get_text("--instance")});
    arguments.set_default("--host", {.text = get_host_name()});
  }
  if (get_reboot_time(arguments) > kMaxRebootTime) {
    return absl::InvalidArgumentError(fmt::format("--reboot-time must be at most {}", format_duration(kMaxRebootTime)));
  }
  if (!arguments.contains("--data-dir")) return absl::InvalidArgumentError("missing --data-dir");
  if (arguments.contains("--slowdown-file") && !arguments.is_enabled("--emulate-device")) {
    return absl::InvalidArgumentError("--slowdown-file requires --emulate-device");
  }
  for (const std::string flag : {"--device", "--log-device"}) {
    if (arguments.is_enabled("--wait-for-device") && arguments.contains(flag))
      wait_for_device(flag, arguments.get_text(flag));
  }
  const Result<rpc::EndpointOptions> endpoint_options = load_endpoint_options(arguments);
  if (!endpoint_options.ok()) return endpoint_options.status();
  if (endpoint_options->secret.get_subject()) {
    return absl::InvalidArgumentError("--secret-file is a gateway credential, but a server needs the cluster secret");
  }
  AdvertisedAddress address(arguments.get_text(arguments.contains("--advertise") ? "--advertise" : "--listen"),
                            arguments.get_items("--join"), arguments.get_text("--data-dir") + "/advertised-host");
  FEDPOOL_RETURN_IF_ERROR(address.select_initial_address());
  for (Address served_address; served_address != address.get_address();) {
    served_address = address.get_address();
    FEDPOOL_RETURN_IF_ERROR(serve_at_address(arguments, *endpoint_options, address));
  }
  return absl::OkStatus();
}

}  // namespace

Command make_server_run_command() {
  std::vector<Parameter> parameters{
      {.name = "--name",
       .type = ValueType::kName,
       .help = "Unique name of this server [default: HOSTNAME-INSTANCE, or HOSTNAME-PORT]"},
      {.name = "--rack",
       .type = ValueType::kName,
       .help = "Failure domain; no two copies share one",
       .is_required = true},
      {.name = "--host",
       .type = ValueType::kName,
       .help = "Label that the servers of one host share [default: HOSTNAME with --instance, or else none]"},
      {.name = "--reboot-time",
       .type = ValueType::kDuration,
       .help = "How long pools wait at least for this server before they rebuild its data; at most 1h "
               "[default: 5min with --host]"},
      make_link_rate_parameter(),
      {.name = "--rack-link-rate",
       .type = ValueType::kLinkRate,
       .help = "Rate of the uplink that the servers of this rack share [default: unlimited]",
       .environment_variable = "FEDPOOL_RACK_LINK_RATE"},
      {.name = "--listen",
       .type = ValueType::kAddress,
       .help = "Address for TCP and UDP traffic from peers",
       .is_required = true},
      {.name = "--advertise",
       .type = ValueType::kAddress,
       .help = "Address that peers connect to [default: from --listen]"},
      {.name = "--data-dir",
       .type = ValueType::kPath,
       .help = "Directory for the data file and the measured profile; required, but with --instance it defaults to "
               "/var/lib/fedpool/INSTANCE",
       .value_name = "DIR"},
      {.name = "--host-record-dir",
       .type = ValueType::kPath,
       .help = "Directory for the record that detects an old disk after a reboot; keep it off the data disk and out of "
               "its backups",
       .default_value = kDefaultHostRecordDirectory,
       .environment_variable = "FEDPOOL_HOST_RECORD_DIR",
       .value_name = "DIR"},
      {.name = "--trust-host-record",
       .help = "Let a disk that matches its host record count as intact 10s after a reboot, so that a power loss needs "
               "no 'server confirm'; only for hosts that are never restored from an image"},
      {.name = "--device",
       .type = ValueType::kPath,
       .help = "Block device to use instead of a data file; one with foreign data is refused"},
      {.name = "--log-device",
       .type = ValueType::kPath,
       .help = "Second device, at least as fast, that halves the cost of writes; 128MiB of it are used, and the disk "
               "needs it from then on"},
      {.name = "--wait-for-device",
       .help = "Wait until --device and --log-device exist and are accessible, instead of failing"},
      {.name = "--capacity",
       .type = ValueType::kSize,
       .help = "Size of a new data file, or how much of --device to use"},
      {.name = "--memory-limit",
       .type = ValueType::kSize,
       .help = "Memory for the disk's index and caches; below the default, requests may need a second disk access "
               "[default: 1/256 of the disk, at least 1GiB]"}};
  std::ranges::move(make_device_parameters("measured once", "reserved, or sparse with --emulate-device"),
                    std::back_inserter(parameters));
  parameters.insert(
      parameters.end(),
      {{.name = "--emulate-device", .help = "Slow the disk down to --iops, --bandwidth and --latency, for tests"},
       {.name = "--slowdown-file",
        .type = ValueType::kPath,
        .help = "While this file holds an integer, the emulated disk is slower by that factor"},
       make_busy_poll_parameter("300us"),
       {.name = "--instance",
        .type = ValueType::kName,
        .help = "Also read the table [server.NAME] of the configuration file"}});
  return {.name = "run",
          .summary = "Run a storage server for one disk",
          .details = "Stays in the foreground, logs to standard error and stops cleanly on SIGTERM.",
          .example = "--rack r1 --listen 192.0.2.1:7100 --data-dir /srv/fedpool --capacity 2TB",
          .parameters = parameters,
          .run = run_server};
}

}  // namespace fedpool::cli
