#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/status.h"

namespace fedpool::rpc {

// The format of the handshake and of the datagram header. Peers with another wire version are refused, so a change
// takes a stop of the whole cluster. Raise the protocol version for every other change.
inline constexpr uint8_t kWireVersion = 2;

// The protocol version of 0.6.0. The messages, Raft commands and stored fields that it adds are used only while
// Endpoint::is_version_gate_open().
inline constexpr uint16_t kGatedProtocolVersion = 3;

// A program's release, and the versions of the frames and messages that it can exchange. See
// docs/internals/peer-links.md. The handshake sends these bytes.
struct SoftwareVersion {
  std::array<uint16_t, 3> release{};  // Major, minor and patch number.
  uint16_t min_protocol_version = 0;
  uint16_t max_protocol_version = 0;

  bool operator==(const SoftwareVersion&) const = default;
};

SoftwareVersion get_program_version();

// Returns a text such as "0.5.0".
std::string format_release(const SoftwareVersion& version);
// Returns a text such as "2" or "2-3".
std::string format_protocol_range(uint32_t min_version, uint32_t max_version);

// Returns the highest protocol version in both ranges, or kFailedPrecondition with both releases and ranges.
Result<uint16_t> negotiate_protocol_version(const SoftwareVersion& local, const SoftwareVersion& peer);
// Returns the kFailedPrecondition error for a peer whose wire version differs from kWireVersion.
Status make_wire_version_error(const SoftwareVersion& local, uint8_t peer_wire_version);

}  // namespace fedpool::rpc
