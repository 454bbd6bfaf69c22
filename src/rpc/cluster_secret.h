#pragma once

#include <array>
#include <initializer_list>
#include <string>

#include "base/buffer.h"
#include "base/status.h"

namespace fedpool::rpc {

// The key that all processes of one cluster share.
class ClusterSecret {
 public:
  using Mac = std::array<uint8_t, 32>;

  // `text` is the content of a secret file, without surrounding whitespace.
  explicit ClusterSecret(std::string_view text);

  // Returns an HMAC-SHA-256 of the concatenated `parts`. Results for different values of `purpose` are independent,
  // so this also derives keys.
  [[nodiscard]] Mac compute_mac(std::string_view purpose, std::initializer_list<ByteSpan> parts = {}) const;

 private:
  Mac key_{};
};

// Compares in constant time.
bool is_same_mac(ByteSpan left, ByteSpan right);

// Writes a new random secret with mode 0600. Fails with kAlreadyExists if `path` exists.
Status create_secret_file(const std::string& path);

// Ignores a byte order mark and surrounding whitespace. Refuses a secret shorter than 16 characters.
Result<ClusterSecret> read_secret_file(const std::string& path);

}  // namespace fedpool::rpc
