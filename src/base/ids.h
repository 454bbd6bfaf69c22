#pragma once

#include <cstdint>
#include <string>
#include <type_traits>

namespace fedpool {

// Identity of one formatted disk. Random; a server with an empty disk gets a new one.
enum class ServerId : uint64_t {};
// Identity of one run of a server process. Random.
enum class Incarnation : uint64_t {};
// Random; never reused, even if the name of the pool is.
enum class PoolId : uint64_t {};
// Identity of one grant and of the replica or standby stored under it. Random; never reused.
enum class GrantId : uint64_t {};
// Assigned in increasing order within a pool, from 1; never reused.
enum class VolumeId : uint32_t {};

template <typename Id>
  requires std::is_enum_v<Id>
constexpr std::underlying_type_t<Id> to_number(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

// "HOST:PORT", "[IPV6]:PORT" or "unix:PATH".
using Address = std::string;

}  // namespace fedpool
