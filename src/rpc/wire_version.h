#pragma once

#include <cstdint>

namespace fedpool::rpc {

// Version of the handshake, the frames and the datagrams. Peers with another version are refused.
inline constexpr uint8_t kWireVersion = 1;

}  // namespace fedpool::rpc
