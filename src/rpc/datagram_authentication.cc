#include "rpc/datagram_authentication.h"

#include "rpc/software_version.h"

namespace fedpool::rpc {
namespace {

// The wire version, followed by a truncated MAC of the version and the payload.
using DatagramHeader = std::array<uint8_t, kDatagramOverheadBytes>;

DatagramHeader compute_header(const SecretKey& key, ByteSpan payload) {
  const ClusterSecret::Mac mac = key.compute_mac("datagram", {get_object_bytes(kWireVersion), payload});
  DatagramHeader header{kWireVersion};
  std::copy_n(mac.begin(), header.size() - 1, header.begin() + 1);
  return header;
}

}  // namespace

std::string sign_datagram(const ClusterSecret& secret, ByteSpan payload) {
  std::string datagram;
  datagram.reserve(kDatagramOverheadBytes + payload.size());
  datagram.append(to_text(compute_header(secret.get_primary_key(), payload))).append(to_text(payload));
  return datagram;
}

std::optional<ByteSpan> verify_datagram(const ClusterSecret& secret, ByteSpan datagram) {
  if (datagram.size() < kDatagramOverheadBytes) return std::nullopt;
  const ByteSpan payload = datagram.subspan(kDatagramOverheadBytes);
  for (const SecretKey& key : secret.get_keys()) {
    if (is_same_mac(datagram.first(kDatagramOverheadBytes), compute_header(key, payload))) return payload;
  }
  return std::nullopt;
}

}  // namespace fedpool::rpc
