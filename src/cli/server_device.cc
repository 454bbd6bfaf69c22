#include "cli/server_device.h"

#include <absl/strings/str_split.h>

#include "base/log.h"
#include "base/quantity.h"
#include "cli/device_measurement.h"
#include "cli/files.h"
#include "cli/foreign_signature.h"
#include "store/format/log_label.h"
#include "store/store.h"

namespace fedpool::cli {
namespace {

using Path = std::filesystem::path;

struct SavedProfile {
  DeviceProfile profile;
  std::string device_id;  // Empty in a file of version 0.3.0 or earlier.
};

std::string format_device_id(ServerId server_id) { return fmt::format("{:016x}", to_number(server_id)); }

Path get_profile_path(const Arguments& arguments) {
  return Path(arguments.get_text("--data-dir")) / "measured-profile";
}

// All servers of a host share this directory, so they find the profile of a device whose name has changed.
Path get_host_profile_path(const Arguments& arguments, ServerId server_id) {
  return Path(arguments.get_text("--host-record-dir")) / ("measured-profile-" + format_device_id(server_id));
}

Status save_profile(const Path& path, const DeviceProfile& profile, ServerId server_id) {
  const std::string text =
      fmt::format("iops={:.0f}\nbandwidth={:.0f}B/s\nlatency={}ns\ndevice={}\n", profile.iops,
                  profile.bandwidth_bytes_per_second, profile.latency.count(), format_device_id(server_id));
  if (read_small_file(path).value_or("") == text) return absl::OkStatus();
  FEDPOOL_RETURN_IF_ERROR(make_directory(path.parent_path()));
  return replace_file(path, text);
}

// Returns `profile`. Only the copy in --data-dir is required.
Result<DeviceProfile> save_profile_copies(const Arguments& arguments, const DeviceProfile& profile,
                                          ServerId server_id) {
  const Status status = save_profile(get_host_profile_path(arguments, server_id), profile, server_id);
  if (!status.ok()) log_warning("the measured profile will not follow a renamed device: {}", get_message(status));
  FEDPOOL_RETURN_IF_ERROR(save_profile(get_profile_path(arguments), profile, server_id));
  return profile;
}

Result<SavedProfile> read_profile(const Path& path) {
  const Result<std::string> text = read_small_file(path);
  if (!text.ok()) return text.status();
  std::map<std::string, std::string> fields = absl::StrSplit(*text, absl::ByAnyChar("=\n"));
  const Result<uint64_t> iops = parse_count(fields["iops"]);
  const Result<uint64_t> bandwidth = parse_byte_rate(fields["bandwidth"]);
  const Result<Duration> latency = parse_duration(fields["latency"]);
  if (iops.value_or(0) == 0 || bandwidth.value_or(0) == 0 || !latency.ok()) {
    return absl::DataLossError(path.string() + " is malformed: pass --iops, --bandwidth and --latency");
  }
  return SavedProfile{{static_cast<double>(*iops), static_cast<double>(*bandwidth), *latency}, fields["device"]};
}

Task<Result<ServerId>> open_unused_store(Runtime& runtime, Device& device, Device* log_device) {
  const auto store = co_await store::open_store(runtime, device,
                                                {.handle_fatal_error = [](const Status&) {}, .log_device = log_device});
  if (!store.ok()) co_return store.status();
  if ((*store)->get_used_bytes() == 0) co_return (*store)->get_server_id();
  co_return absl::FailedPreconditionError(
      "--data-dir has no measurement of this device, and the device holds tenant data, so it is not measured: pass "
      "--iops, --bandwidth and --latency");
}

Task<Result<DeviceProfile>> load_or_measure_profile(Runtime& runtime, Device& device, Device* log_device,
                                                    const Arguments& arguments) {
  const Path path = get_profile_path(arguments);
  const Result<std::optional<store::StoreLabel>> label = co_await store::read_label(device);
  FEDPOOL_CO_RETURN_IF_ERROR(label.status());
  const Result<SavedProfile> saved = read_profile(path);
  if (!saved.ok() && !absl::IsNotFound(saved.status())) co_return saved.status();
  if (*label) {
    const ServerId server_id = (*label)->server_id;
    const bool is_match = saved.ok() && (saved->device_id.empty() || saved->device_id == format_device_id(server_id));
    const Result<SavedProfile> found = is_match ? saved : read_profile(get_host_profile_path(arguments, server_id));
    if (found.ok()) co_return save_profile_copies(arguments, found->profile, server_id);
  }
  const Result<ServerId> server_id = co_await open_unused_store(runtime, device, log_device);
  FEDPOOL_CO_RETURN_IF_ERROR(server_id.status());
  log_info("measuring the device; the result is saved in {}", path.string());
  const Result<DeviceProfile> profile = co_await measure_device(runtime, device);
  co_return profile.ok() ? save_profile_copies(arguments, *profile, *server_id) : profile;
}

// Prepares for formatting the device at `path`, which has no store.
Status prepare_new_device(const std::string& path, const Arguments& arguments) {
  FEDPOOL_RETURN_IF_ERROR(check_no_foreign_signature(path));
  // A profile that names no device would otherwise pass for that of this one.
  const Path profile_path = get_profile_path(arguments);
  std::error_code error;
  std::filesystem::remove(profile_path, error);
  return error ? absl::ErrnoToStatus(error.value(), "cannot remove " + profile_path.string()) : absl::OkStatus();
}

// Refuses a device with a label of the store and a foreign signature before `end_offset`.
Status check_labelled_device(const std::string& path, uint64_t end_offset) {
  const Status status = check_no_foreign_signature(path, end_offset);
  // The search fails at an unreadable block, which the store tolerates.
  return absl::IsFailedPrecondition(status) ? status : absl::OkStatus();
}

// A data file that has grown since it was formatted matches both of its sizes.
Status check_file_capacity(const Arguments& arguments, const std::string& path, uint64_t file_bytes,
                           uint64_t formatted_bytes) {
  const uint64_t capacity_bytes = arguments.get_number("--capacity") / kBlockBytes * kBlockBytes;
  if (capacity_bytes == 0 || capacity_bytes == file_bytes || capacity_bytes == formatted_bytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("--capacity {} differs from the {} bytes of {}; to resize a server, drain it and erase its data",
                  arguments.get_text("--capacity"), file_bytes, path));
}

Status check_memory_limit(const Arguments& arguments, uint64_t device_bytes) {
  const uint64_t min_bytes = store::get_min_memory_bytes(device_bytes);
  if (!arguments.contains("--memory-limit") || arguments.get_number("--memory-limit") >= min_bytes)
    return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("--memory-limit: '{}' is below the {} MiB that a disk of {} needs",
                                                arguments.get_text("--memory-limit"),
                                                divide_rounding_up(min_bytes, kMiB), format_size(device_bytes)));
}

}  // namespace

std::vector<Parameter> make_device_parameters(const std::string& profile_default,
                                              const std::string& allocation_default) {
  const std::string suffix = " [default: " + profile_default + "]";
  return {
      {.name = "--iops",
       .type = ValueType::kCount,
       .help = "Requests of up to 16 KiB that the disk completes per second" + suffix,
       .max_count = 100'000'000},
      {.name = "--bandwidth", .type = ValueType::kByteRate, .help = "Throughput of the disk" + suffix},
      {.name = "--latency", .type = ValueType::kDuration, .help = "Latency of one request on the idle disk" + suffix},
      {.name = "--write-cost",
       .type = ValueType::kWriteCost,
       .help = "Disk requests that are sold per 16 KiB write; auto is the store's bound, and 1 oversells full disks "
               "[default: as at the disk's last start; auto for a new disk]",
       .environment_variable = "FEDPOOL_WRITE_COST"},
      // The choices are in the order of FileDeviceOptions::Allocation.
      {.name = "--allocation",
       .type = ValueType::kChoice,
       .help = "How a new data file gets its space; zeroed makes writes fastest [default: " + allocation_default + "]",
       .value_name = "sparse|reserved|zeroed"}};
}

Status validate_device_capacity(const Arguments& arguments) {
  const uint64_t capacity_bytes = arguments.get_number("--capacity");
  if (capacity_bytes == 0 || (capacity_bytes >= store::kMinDeviceBytes && capacity_bytes <= store::kMaxDeviceBytes)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format("--capacity: '{}' is outside the supported range of {} to {}",
                                                arguments.get_text("--capacity"), format_size(store::kMinDeviceBytes),
                                                format_size(store::kMaxDeviceBytes)));
}

Path get_device_path(const Arguments& arguments) {
  return arguments.contains("--device") ? Path(arguments.get_text("--device"))
                                        : Path(arguments.get_text("--data-dir")) / "device";
}

Result<std::unique_ptr<Device>> open_server_device(LinuxRuntime& runtime, const Arguments& arguments) {
  FEDPOOL_RETURN_IF_ERROR(validate_device_capacity(arguments));
  const Path directory = arguments.get_text("--data-dir");
  FileDeviceOptions options{.path = get_device_path(arguments), .size_bytes = arguments.get_number("--capacity")};
  if (std::error_code error; !std::filesystem::exists(options.path, error) && !error) {
    if (arguments.contains("--device")) return absl::NotFoundError("--device: " + options.path + " does not exist");
    if (options.size_bytes == 0) {
      return absl::InvalidArgumentError("missing --capacity, the size of the new data file " + options.path);
    }
  }
  if (arguments.is_enabled("--emulate-device")) options.allocation = FileDeviceOptions::Allocation::kSparse;
  if (arguments.contains("--allocation")) {
    options.allocation = static_cast<FileDeviceOptions::Allocation>(arguments.get_number("--allocation"));
  }
  FEDPOOL_RETURN_IF_ERROR(make_directory(directory));
  Result<std::unique_ptr<Device>> device = runtime.open_device(options);
  FEDPOOL_RETURN_IF_ERROR(device.status());
  const Result<std::optional<store::StoreLabel>> label = runtime.run(store::read_label(**device));
  FEDPOOL_RETURN_IF_ERROR(label.status());
  FEDPOOL_RETURN_IF_ERROR(
      check_file_capacity(arguments, options.path, (*device)->get_size_bytes(), *label ? (*label)->size_bytes : 0));
  FEDPOOL_RETURN_IF_ERROR(check_memory_limit(arguments, *label ? (*label)->size_bytes : (*device)->get_size_bytes()));
  // `wipefs` does not erase a superblock, and most formats then overwrite only its first copy.
  if (*label && (*label)->is_damaged) {
    FEDPOOL_RETURN_IF_ERROR(check_labelled_device(options.path, (*label)->data_offset));
  }
  if (!*label) FEDPOOL_RETURN_IF_ERROR(prepare_new_device(options.path, arguments));
  return device;
}

Result<std::unique_ptr<Device>> open_log_device(LinuxRuntime& runtime, const Arguments& arguments) {
  if (!arguments.contains("--log-device")) return nullptr;
  const std::string path = arguments.get_text("--log-device");
  std::error_code error;
  if (!std::filesystem::exists(path, error) && !error) {
    return absl::NotFoundError("--log-device: " + path + " does not exist");
  }
  if (std::filesystem::equivalent(path, get_device_path(arguments), error)) {
    return absl::InvalidArgumentError("--log-device: " + path + " is the server's data device");
  }
  Result<std::unique_ptr<Device>> device = runtime.open_device({.path = path});
  FEDPOOL_RETURN_IF_ERROR(device.status());
  const Result<bool> has_label = runtime.run(store::has_log_label(**device));
  FEDPOOL_RETURN_IF_ERROR(has_label.status());
  // A new format may leave a copy of the label intact. The blocks after the labels may be tenant data.
  FEDPOOL_RETURN_IF_ERROR(*has_label ? check_labelled_device(path, store::to_byte_count(store::kLogLabelCount))
                                     : check_no_foreign_signature(path));
  return device;
}

Task<Result<DeviceProfile>> resolve_device_profile(Runtime& runtime, Device& device, Device* log_device,
                                                   const Arguments& arguments) {
  Result<DeviceProfile> profile = DeviceProfile();
  if (!arguments.contains("--iops") || !arguments.contains("--bandwidth") || !arguments.contains("--latency")) {
    profile = co_await load_or_measure_profile(runtime, device, log_device, arguments);
    if (!profile.ok()) co_return profile;
  }
  if (arguments.contains("--iops")) profile->iops = arguments.get_number("--iops");
  if (arguments.contains("--bandwidth")) profile->bandwidth_bytes_per_second = arguments.get_number("--bandwidth");
  if (arguments.contains("--latency")) profile->latency = arguments.get_duration("--latency");
  co_return profile;
}

}  // namespace fedpool::cli
