#include "rpc/software_version.h"

#include <fmt/format.h>

#include <algorithm>

namespace fedpool::rpc {
namespace {

constexpr uint16_t kMinProtocolVersion = 2;
constexpr uint16_t kMaxProtocolVersion = kGatedProtocolVersion;
// The releases with this wire version send no release number.
constexpr uint8_t kFirstWireVersion = 1;

std::string describe_version(const SoftwareVersion& version) {
  return fmt::format("fedpool {} (protocol version {})", format_release(version),
                     format_protocol_range(version.min_protocol_version, version.max_protocol_version));
}

Status make_version_error(const SoftwareVersion& local, std::string_view peer_description, bool is_peer_older) {
  return absl::FailedPreconditionError(
      fmt::format("the peer runs {}, which is incompatible with this program, {}; upgrade {}", peer_description,
                  describe_version(local), is_peer_older ? "the peer" : "this program"));
}

}  // namespace

SoftwareVersion get_program_version() { return {{FEDPOOL_RELEASE_NUMBERS}, kMinProtocolVersion, kMaxProtocolVersion}; }

std::string format_release(const SoftwareVersion& version) { return fmt::to_string(fmt::join(version.release, ".")); }

std::string format_protocol_range(uint32_t min_version, uint32_t max_version) {
  return min_version == max_version ? fmt::to_string(min_version) : fmt::format("{}-{}", min_version, max_version);
}

Result<uint16_t> negotiate_protocol_version(const SoftwareVersion& local, const SoftwareVersion& peer) {
  const uint16_t version = std::min(local.max_protocol_version, peer.max_protocol_version);
  if (version >= std::max(local.min_protocol_version, peer.min_protocol_version)) return version;
  return make_version_error(local, describe_version(peer), peer.max_protocol_version < local.min_protocol_version);
}

Status make_wire_version_error(const SoftwareVersion& local, uint8_t peer_wire_version) {
  const std::string_view release =
      peer_wire_version == kFirstWireVersion ? "fedpool 0.4.1 or earlier" : "an unknown release of fedpool";
  return make_version_error(local, fmt::format("{} (wire version {})", release, peer_wire_version),
                            peer_wire_version < kWireVersion);
}

}  // namespace fedpool::rpc
