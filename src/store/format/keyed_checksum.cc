#include "store/format/keyed_checksum.h"

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>  // Selects the processor's widest vector instructions, with the same results.
#endif

#include "base/checksum.h"
#include "base/test_hooks.h"

namespace fedpool::store {

KeyedChecksum::KeyedChecksum(const SecretKey& key) {
  XXH3_generateSecret(secret_.data(), secret_.size(), key.data(), key.size());
}

uint32_t KeyedChecksum::compute_checksum(ByteSpan bytes, uint32_t crc32c) const {
  if (FEDPOOL_PLANTED_BUG("store.plain_checksums")) return crc32c;
  return crc32c ^ XXH3_64bits_withSecret(bytes.data(), bytes.size(), secret_.data(), secret_.size());
}

uint32_t KeyedChecksum::compute_checksum(ByteSpan bytes) const {
  return compute_checksum(bytes, compute_crc32c(bytes));
}

std::optional<uint32_t> KeyedChecksum::verify_checksum(ByteSpan bytes, uint32_t checksum) const {
  const uint32_t crc32c = compute_crc32c(bytes);
  return checksum == crc32c || checksum == compute_checksum(bytes, crc32c) ? std::optional(crc32c) : std::nullopt;
}

}  // namespace fedpool::store
