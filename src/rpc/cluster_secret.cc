// The SHA256_* functions neither allocate nor load OpenSSL's providers, which a process without TLS links never needs.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "rpc/cluster_secret.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include "base/checksum.h"
#include "base/names.h"

namespace fedpool::rpc {
namespace {

constexpr const char* kCredentialPrefix = "gateway";

SHA256_CTX start_keyed_hash(const ClusterSecret::Mac& key, uint8_t padding) {
  std::array<uint8_t, SHA256_CBLOCK> block{};
  std::ranges::copy(key, block.begin());
  for (uint8_t& byte : block) byte ^= padding;
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, block.data(), block.size());
  return context;
}

}  // namespace

SecretKey::SecretKey(std::string_view text) {
  key_ = compute_mac("cluster secret", {to_bytes(text)});
  fingerprint_ = compute_crc32c(compute_mac("fingerprint")) | 1;
}

SecretKey::Mac SecretKey::compute_mac(std::string_view purpose, std::initializer_list<ByteSpan> parts) const {
  constexpr uint8_t kInnerPadding = 0x36;
  constexpr uint8_t kOuterPadding = 0x5c;
  Mac mac;
  SHA256_CTX context = start_keyed_hash(key_, kInnerPadding);
  SHA256_Update(&context, purpose.data(), purpose.size());
  SHA256_Update(&context, "", 1);
  for (const ByteSpan part : parts) SHA256_Update(&context, part.data(), part.size());
  SHA256_Final(mac.data(), &context);
  context = start_keyed_hash(key_, kOuterPadding);
  SHA256_Update(&context, mac.data(), mac.size());
  SHA256_Final(mac.data(), &context);
  return mac;
}

bool is_same_mac(ByteSpan left, ByteSpan right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

std::string CredentialSubject::to_string() const {
  return fmt::format("{}:{}:{}", kCredentialPrefix, name, generation);
}

std::optional<CredentialSubject> parse_credential_subject(const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(text, ':');
  uint32_t generation = 0;
  if (fields.size() < 3 || fields[0] != kCredentialPrefix || !validate_name(fields[1]).ok() ||
      !absl::SimpleAtoi(fields[2], &generation)) {
    return std::nullopt;
  }
  return CredentialSubject{fields[1], generation};
}

std::string make_gateway_credential(const SecretKey& key, const CredentialSubject& subject) {
  const std::string prefix = subject.to_string();
  const SecretKey::Mac mac = key.compute_mac("gateway credential", {to_bytes(prefix)});
  return prefix + ":" + absl::BytesToHexString(std::string(to_text(mac)));
}

ClusterSecret::ClusterSecret(std::string_view text, std::string_view accepted_text)
    : state_(std::make_shared<State>(State{{SecretKey(text)}, parse_credential_subject(std::string(text))})) {
  if (!accepted_text.empty()) state_->keys.emplace_back(accepted_text);
}

}  // namespace fedpool::rpc
