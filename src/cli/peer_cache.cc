#include "cli/peer_cache.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include "base/checksum.h"
#include "base/log.h"
#include "cli/files.h"
#include "membership/fleet_client.h"
#include "runtime/condition.h"
#include "runtime/linux/blocking_call.h"

namespace fedpool::cli {
namespace {

using Path = std::filesystem::path;

constexpr Duration kPollInterval = 5s;

// Each set of join addresses has its own default file, so that clusters do not share one.
Path get_cache_path(const Arguments& arguments) {
  if (arguments.contains("--peer-cache")) return arguments.get_text("--peer-cache");
  const std::optional directory =
      find_directory({{"CACHE_DIRECTORY", ""}, {"XDG_CACHE_HOME", "fedpool"}, {"HOME", ".cache/fedpool"}});
  return directory.value_or("/var/cache/fedpool") / ("peers-" + make_join_digest(arguments));
}

// Returns the addresses in the file, which has one per line.
std::vector<Address> read_cache(const Path& path) {
  const Result<std::string> text = read_small_file(path);
  if (!text.ok()) {
    if (!absl::IsNotFound(text.status())) log_warning("ignoring the peer cache: {}", get_message(text.status()));
    return {};
  }
  return absl::StrSplit(absl::StripPrefix(*text, "\xEF\xBB\xBF"), absl::ByAnyChar(" \t\r\n,"), absl::SkipEmpty());
}

// Another thread writes the file, because its file system may be on a volume of this gateway. If no thread can be
// started, `stored_addresses` stay as they are, and the next poll repeats the call.
Task<> write_cache(LinuxRuntime& runtime, Path path, std::vector<Address> addresses,
                   std::vector<Address>& stored_addresses) {
  const Status thread_status = co_await run_on_thread(runtime, [path, addresses] {
    Status status = path.has_parent_path() ? make_directory(path.parent_path()) : absl::OkStatus();
    if (status.ok()) status = replace_file(path, fmt::format("{}\n", fmt::join(addresses, "\n")));
    if (!status.ok()) log_warning("a restart will need a server of --join; set --peer-cache: {}", get_message(status));
    return absl::OkStatus();
  });
  if (thread_status.ok()) stored_addresses = std::move(addresses);
}

}  // namespace

std::optional<Path> find_directory(std::initializer_list<std::pair<const char*, const char*>> candidates) {
  for (const auto& [variable, subdirectory] : candidates) {
    if (const char* value = getenv(variable); value != nullptr && *value != '\0') return Path(value) / subdirectory;
  }
  return std::nullopt;
}

std::string make_join_digest(const Arguments& arguments) {
  std::vector<Address> join_addresses = arguments.get_items("--join");
  std::ranges::sort(join_addresses);
  return fmt::format("{:08x}", compute_crc32c(to_bytes(fmt::to_string(fmt::join(join_addresses, ",")))));
}

Task<> follow_cluster_servers(Session session) {
  rpc::KnownServers& known_servers = *session.endpoint.get_known_servers();
  membership::FleetClient fleet(session.runtime, session.endpoint, session.arguments.get_items("--join"));
  const Path path = get_cache_path(session.arguments);
  std::vector<Address> stored_addresses = read_cache(path);
  TaskScope pending_write;

  // The join addresses take precedence, because they may now belong to another cluster than the cached ones.
  if (const auto record = co_await fleet.get_cluster_record();
      !stored_addresses.empty() && (!record.ok() || record->cluster().cluster_id() == 0)) {
    log_warning("no server of --join serves a cluster; trying the {} addresses in {}", stored_addresses.size(),
                path.string());
    for (const Address& address : stored_addresses) known_servers.add_address(address);
  }
  for (absl::StatusCode previous_code = absl::StatusCode::kOk;; co_await sleep_for(session.runtime, kPollInterval)) {
    const auto record = co_await fleet.get_cluster_record();
    if (std::exchange(previous_code, record.status().code()) != record.status().code()) {
      record.ok() ? log_info("the cluster answers again")
                  : log_warning("cannot use the cluster: {}", get_message(record.status()));
    }
    if (!record.ok() || record->cluster().cluster_id() == 0) continue;
    for (const proto::ServerRef& voter : record->cluster().directory_voters())
      known_servers.add_address(voter.address());
    std::vector<Address> addresses;
    known_servers.append_addresses(addresses);
    std::ranges::sort(addresses);
    if (addresses != stored_addresses && pending_write.is_empty())
      pending_write.spawn(write_cache(session.runtime, path, std::move(addresses), stored_addresses));
  }
}

}  // namespace fedpool::cli
