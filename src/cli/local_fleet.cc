#include "cli/local_fleet.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/files.h"
#include "cli/local_addresses.h"
#include "cli/server_device.h"

namespace fedpool::cli {
namespace {

constexpr const char* kSettingsFileName = "fleet.json";
constexpr uint64_t kDefaultServerCount = 30;
constexpr uint64_t kDefaultRackCount = 6;
constexpr uint64_t kFirstDefaultPort = 7100;
constexpr uint64_t kMaxServerCount = 20'000;
constexpr size_t kJoinAddressCount = 5;

constexpr std::array kDiskFlags{"--capacity", "--iops", "--bandwidth", "--latency", "--allocation"};
using DiskModel = std::array<const char*, kDiskFlags.size()>;

constexpr std::array kGenerations{
    DiskModel{"6GiB", "2400", "64MiB/s", "2ms", "sparse"}, DiskModel{"4GiB", "4000", "96MiB/s", "700us", "sparse"},
    DiskModel{"6GiB", "6000", "128MiB/s", "300us", "sparse"}, DiskModel{"9GiB", "8800", "192MiB/s", "150us", "sparse"},
    DiskModel{"12GiB", "12800", "320MiB/s", "80us", "sparse"}};
constexpr DiskModel kUncappedDisk{"8GiB", "1000000", "16GiB/s", "100us", "sparse"};

std::vector<Parameter> list_saved_parameters() {
  std::vector<Parameter> parameters = LocalFleet::make_parameters();
  std::ranges::copy_if(make_global_parameters(), std::back_inserter(parameters), [](const Parameter& parameter) {
    return parameter.name != "--config" && parameter.name != "--log-level";
  });
  return parameters;
}

Value make_count(uint64_t count) { return {.text = std::to_string(count), .number = count}; }

}  // namespace

std::string quote_for_shell(const std::string& text) {
  const auto is_literal = [](char character) {
    return absl::ascii_isalnum(character) || absl::StrContains("/._-:,", character);
  };
  if (std::ranges::all_of(text, is_literal)) return text;
  return "'" + absl::StrReplaceAll(text, {{"'", "'\\''"}}) + "'";
}

std::vector<Parameter> LocalFleet::make_parameters() {
  std::vector<Parameter> parameters{
      {.name = "--servers",
       .type = ValueType::kCount,
       .help = fmt::format("Number of servers [default: {}]", kDefaultServerCount),
       .max_count = kMaxServerCount},
      {.name = "--racks",
       .type = ValueType::kCount,
       .help = fmt::format("Number of racks [default: {}]", kDefaultRackCount),
       .max_count = kMaxServerCount},
      {.name = "--name-prefix",
       .type = ValueType::kName,
       .help = "Servers are named PREFIX-0, PREFIX-1, ... [default: server, or a unique prefix with --join]",
       .value_name = "PREFIX"},
      {.name = "--rack-prefix",
       .type = ValueType::kName,
       .help = "Racks are named PREFIX-0, PREFIX-1, ... [default: rack]",
       .value_name = "PREFIX"},
      {.name = "--base-port",
       .type = ValueType::kCount,
       .help = fmt::format("Port of the first server [default: the first free range from {}]", kFirstDefaultPort),
       .max_count = UINT16_MAX},
      {.name = "--host",
       .type = ValueType::kHost,
       .help =
           "Address that the servers listen on [default: 127.0.0.1, or this host's address on the route to --join]"},
      {.name = "--nbd-listen", .type = ValueType::kAddress, .help = "Let the gateway also serve NBD over TLS"},
      {.name = "--http-listen",
       .type = ValueType::kAddress,
       .help = "Let the gateway serve the dashboard, API and metrics"},
      {.name = "--uncapped", .help = "Run at the speed of the real disk instead of emulating five generations"},
      {.name = "--capacity", .type = ValueType::kSize, .help = "Size of each disk [default: by generation]"}};
  std::ranges::move(make_device_parameters("by generation", "sparse"), std::back_inserter(parameters));
  return parameters;
}

Result<LocalFleet> LocalFleet::load_or_create(const Arguments& arguments) {
  LocalFleet fleet;
  fleet.directory_ = std::filesystem::absolute(arguments.get_text("--dir")).lexically_normal();
  std::error_code error;
  fleet.is_new_ = !std::filesystem::exists(fleet.directory_ / kSettingsFileName, error);
  FEDPOOL_RETURN_IF_ERROR(fleet.is_new_ ? fleet.create_settings(arguments) : fleet.load_settings(arguments));
  return fleet;
}

Status LocalFleet::create_settings(const Arguments& arguments) {
  FEDPOOL_RETURN_IF_ERROR(validate_device_capacity(arguments));
  std::error_code error;
  for (const char* name : {"data", "env"}) {
    if (!std::filesystem::exists(directory_ / name, error)) continue;
    return absl::AlreadyExistsError(
        fmt::format("--dir: {} was not created by 'fedpool cluster up'", (directory_ / name).string()));
  }
  settings_ = arguments;
  const std::filesystem::path own_secret_path = directory_ / "secret";
  // These variables remain from DIR/env of a deleted cluster.
  if (settings_.get_text("--secret-file") == own_secret_path && !std::filesystem::exists(own_secret_path, error)) {
    settings_.erase_value("--join");
  }
  if (is_joining() && !settings_.contains("--secret-file")) {
    return absl::InvalidArgumentError("--join requires the --secret-file of that cluster");
  }
  settings_.set_default("--secret-file", {.text = own_secret_path});
  settings_.set_value("--secret-file", {.text = std::filesystem::absolute(settings_.get_text("--secret-file"))});
  settings_.set_default("--servers", make_count(kDefaultServerCount));
  settings_.set_default("--racks", make_count(std::min(kDefaultRackCount, settings_.get_number("--servers"))));
  settings_.set_default("--name-prefix",
                        {.text = is_joining() ? fmt::format("server-{:08x}", std::random_device()()) : "server"});
  settings_.set_default("--rack-prefix", {.text = "rack"});
  settings_.set_default("--host", {.text = find_external_host(settings_.get_items("--join")).value_or("127.0.0.1")});
  if (settings_.get_number("--racks") > settings_.get_number("--servers")) {
    return absl::InvalidArgumentError(
        fmt::format("--racks {} exceeds --servers {}", settings_.get_text("--racks"), settings_.get_text("--servers")));
  }
  return choose_base_port();
}

Status LocalFleet::choose_base_port() {
  const bool is_fixed = settings_.contains("--base-port");
  settings_.set_default("--base-port", make_count(kFirstDefaultPort));
  for (size_t index = 0; index < settings_.get_number("--servers");) {
    const uint64_t port = settings_.get_number("--base-port") + index;
    if (port > UINT16_MAX) return absl::InvalidArgumentError("--base-port and --servers need ports above 65535");
    Status status = check_address_is_free(get_server_address(index++));
    if (status.ok()) continue;
    if (is_fixed || !absl::IsAlreadyExists(status)) return status;
    settings_.set_value("--base-port", make_count(round_up(port + 1, 100)));
    index = 0;
  }
  return absl::OkStatus();
}

Status LocalFleet::load_settings(const Arguments& arguments) {
  const std::filesystem::path path = directory_ / kSettingsFileName;
  const Result<std::string> text = read_small_file(path);
  if (!text.ok()) return text.status();
  const auto saved = nlohmann::json::parse(*text, nullptr, /*allow_exceptions=*/false);
  for (const Parameter& parameter : list_saved_parameters()) {
    const auto field = saved.find(parameter.name);
    if (field == saved.end()) continue;
    const Result<Value> value = parse_value(parameter, field->is_string() ? field->get<std::string>() : field->dump());
    if (!value.ok()) {
      return absl::DataLossError(fmt::format("{}: {}: {}", path.string(), parameter.name, get_message(value.status())));
    }
    settings_.set_value(parameter.name, *value);
  }
  if (!settings_.contains("--servers") || !settings_.contains("--racks")) {
    return absl::DataLossError(path.string() + " is malformed");
  }
  settings_.set_default("--secret-file", {.text = directory_ / "secret"});
  settings_.set_value("--log-level", arguments.get_value("--log-level"));

  const size_t saved_server_count = settings_.get_number("--servers");
  for (const Parameter& parameter : make_parameters()) {
    const std::string& name = parameter.name;
    if (!arguments.contains(name)) continue;
    const Value value = arguments.get_value(name);
    const bool is_address = parameter.type == ValueType::kAddress || name == "--host" || name == "--base-port";
    const bool is_growth = name == "--servers" && value.number > settings_.get_number(name);
    const bool is_unchanged =
        value.number != 0 ? value.number == settings_.get_number(name) : value.text == settings_.get_text(name);
    if (!is_address && !is_growth && name != "--write-cost" && !is_unchanged) {
      return absl::InvalidArgumentError(
          fmt::format("{} {} contradicts {}: omit the flag, or choose another --dir", name, value.text, path.string()));
    }
    settings_.set_value(name, value);
  }
  // Once saved, --servers cannot be lowered again.
  for (size_t index = saved_server_count; index < settings_.get_number("--servers"); ++index) {
    FEDPOOL_RETURN_IF_ERROR(check_address_is_free(get_server_address(index)));
  }
  return absl::OkStatus();
}

Status LocalFleet::save_settings() const {
  nlohmann::json saved;
  for (const Parameter& parameter : list_saved_parameters()) {
    if (settings_.contains(parameter.name)) saved[parameter.name] = settings_.get_text(parameter.name);
  }
  // Keeps the directory relocatable.
  if (settings_.get_text("--secret-file") == directory_ / "secret") saved.erase("--secret-file");
  FEDPOOL_RETURN_IF_ERROR(replace_file(directory_ / kSettingsFileName,
                                       saved.dump(1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"));
  return replace_file(directory_ / "env", fmt::format("export FEDPOOL_JOIN={}\nexport FEDPOOL_SECRET_FILE={}\n",
                                                      quote_for_shell(make_client_arguments().get_text("--join")),
                                                      quote_for_shell(settings_.get_text("--secret-file"))));
}

Arguments LocalFleet::make_client_arguments() const {
  std::vector<Address> addresses = settings_.get_items("--join");
  for (size_t index = 0; index < std::min(kJoinAddressCount, settings_.get_number("--servers")); ++index) {
    addresses.push_back(get_server_address(index));
  }
  Arguments arguments = settings_;
  arguments.set_value("--join", {.text = fmt::to_string(fmt::join(addresses, ",")), .items = addresses});
  return arguments;
}

std::string LocalFleet::get_server_name(size_t index) const {
  return fmt::format("{}-{}", settings_.get_text("--name-prefix"), index);
}

Address LocalFleet::get_server_address(size_t index) const {
  return fmt::format("{}:{}", settings_.get_text("--host"), settings_.get_number("--base-port") + index);
}

std::vector<std::string> LocalFleet::make_common_words(const std::string& group_name) const {
  const Arguments client_arguments = make_client_arguments();
  std::vector<std::string> words{group_name, "run", "--config", "/dev/null"};
  for (const char* flag : {"--join", "--secret-file", "--log-level"}) {
    words.insert(words.end(), {flag, client_arguments.get_text(flag)});
  }
  for (const char* flag : {"--encrypt-local-links", "--unix-links"}) {
    if (settings_.is_enabled(flag)) words.emplace_back(flag);
  }
  return words;
}

LocalFleet::Process LocalFleet::make_server(size_t index) const {
  const uint64_t rack_count = settings_.get_number("--racks");
  const std::string name = get_server_name(index);
  std::vector<std::string> words = make_common_words("server");
  words.insert(words.begin() + 2,
               {"--name", name, "--rack", fmt::format("{}-{}", settings_.get_text("--rack-prefix"), index % rack_count),
                "--listen", get_server_address(index), "--data-dir", directory_ / "data" / name, "--host-record-dir",
                directory_ / "host"});
  const bool is_uncapped = settings_.is_enabled("--uncapped");
  // Each rack cycles through the generations, from a different one.
  const DiskModel& model =
      is_uncapped ? kUncappedDisk : kGenerations[(index % rack_count + index / rack_count) % kGenerations.size()];
  for (size_t flag_index = 0; flag_index < kDiskFlags.size(); ++flag_index) {
    const char* flag = kDiskFlags[flag_index];
    words.insert(words.end(), {flag, settings_.contains(flag) ? settings_.get_text(flag) : model[flag_index]});
  }
  if (settings_.contains("--write-cost"))
    words.insert(words.end(), {"--write-cost", settings_.get_text("--write-cost")});
  if (!is_uncapped) words.emplace_back("--emulate-device");
  return {name, words};
}

std::vector<LocalFleet::Process> LocalFleet::list_processes() const {
  std::vector<Process> processes(settings_.get_number("--servers"));
  for (size_t index = 0; index < processes.size(); ++index) processes[index] = make_server(index);
  processes.push_back(make_gateway());
  return processes;
}

LocalFleet::Process LocalFleet::make_gateway() const {
  std::vector<std::string> words = make_common_words("gateway");
  words.insert(words.end(), {"--nbd-socket", get_socket_path(), "--peer-cache", directory_ / "peers"});
  for (const char* flag : {"--nbd-listen", "--http-listen"}) {
    if (settings_.contains(flag)) words.insert(words.end(), {flag, settings_.get_text(flag)});
  }
  return {"gateway", words};
}

}  // namespace fedpool::cli
