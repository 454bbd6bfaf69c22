// The SHA256_* functions neither allocate nor load OpenSSL's providers, which a process without TLS links never needs.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "rpc/cluster_secret.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include "base/file_descriptor.h"

namespace fedpool::rpc {
namespace {

constexpr size_t kMinSecretBytes = 16;
constexpr size_t kMaxSecretFileBytes = 4096;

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

ClusterSecret::ClusterSecret(std::string_view text) { key_ = compute_mac("cluster secret", {to_bytes(text)}); }

ClusterSecret::Mac ClusterSecret::compute_mac(std::string_view purpose, std::initializer_list<ByteSpan> parts) const {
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

Status create_secret_file(const std::string& path) {
  std::array<char, 32> entropy{};
  if (getentropy(entropy.data(), entropy.size()) != 0) return absl::ErrnoToStatus(errno, "getentropy failed");
  const std::string text = absl::BytesToHexString({entropy.data(), entropy.size()}) + "\n";

  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_open()) return absl::ErrnoToStatus(errno, "cannot create secret file " + path);
  if (write(file.get(), text.data(), text.size()) == std::ssize(text) && fsync(file.get()) == 0) {
    return absl::OkStatus();
  }
  Status status = absl::ErrnoToStatus(errno != 0 ? errno : ENOSPC, "cannot write secret file " + path);
  unlink(path.c_str());
  return status;
}

Result<ClusterSecret> read_secret_file(const std::string& path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(fopen(path.c_str(), "re"), fclose);
  std::string content(kMaxSecretFileBytes + 1, '\0');
  if (file) content.resize(fread(content.data(), 1, content.size(), file.get()));
  if (!file || ferror(file.get()) != 0) return absl::ErrnoToStatus(errno, "cannot read secret file " + path);
  if (content.size() > kMaxSecretFileBytes) {
    return absl::InvalidArgumentError(fmt::format("secret file {} is larger than {} bytes", path, kMaxSecretFileBytes));
  }
  const std::string text(absl::StripAsciiWhitespace(absl::StripPrefix(content, "\xEF\xBB\xBF")));
  if (text.size() < kMinSecretBytes) {
    return absl::InvalidArgumentError(
        fmt::format("secret file {} holds {} characters, but at least {} are required; use `fedpool secret create`",
                    path, text.size(), kMinSecretBytes));
  }
  return ClusterSecret(text);
}

}  // namespace fedpool::rpc
