#include "rpc/datagram_authentication.h"

#include "rpc/wire_version.h"

namespace fedpool::rpc {
namespace {

// The wire version, followed by a truncated MAC of the version and the payload.
using DatagramHeader = std::array<uint8_t, kDatagramOverheadBytes>;

DatagramHeader compute_header(const ClusterSecret& secret, ByteSpan payload) {
  const ClusterSecret::Mac mac = secret.compute_mac("datagram", {get_object_bytes(kWireVersion), payload});
  DatagramHeader header{kWireVersion};
  std::copy_n(mac.begin(), header.size() - 1, header.begin() + 1);
  return header;
}

}  // namespace

std::string sign_datagram(const ClusterSecret& secret, ByteSpan payload) {
  std::string datagram;
  datagram.reserve(kDatagramOverheadBytes + payload.size());
  datagram.append(to_text(compute_header(secret, payload))).append(to_text(payload));
  return datagram;
}

std::optional<ByteSpan> verify_datagram(const ClusterSecret& secret, ByteSpan datagram) {
  if (datagram.size() < kDatagramOverheadBytes) return std::nullopt;
  const ByteSpan payload = datagram.subspan(kDatagramOverheadBytes);
  if (!is_same_mac(datagram.first(kDatagramOverheadBytes), compute_header(secret, payload))) return std::nullopt;
  return payload;
}

}  // namespace fedpool::rpc
