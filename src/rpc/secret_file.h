#pragma once

#include <string>

#include "rpc/cluster_secret.h"

namespace fedpool::rpc {

// The contents of a secret file: the current secret and, during a rotation, a line "next: SECRET" or "previous:
// SECRET".
struct SecretFile {
  std::string current;
  // At most one of these is set.
  std::string next;
  std::string previous;

  [[nodiscard]] ClusterSecret to_secret() const { return ClusterSecret(current, next + previous); }
};

// Writes a new random secret with mode 0600. Fails with kAlreadyExists if `path` exists.
Status create_secret_file(const std::string& path);

// Both ignore a byte order mark and surrounding whitespace, and refuse a secret shorter than 16 characters.
Result<SecretFile> parse_secret_file(const std::string& path);
Result<ClusterSecret> read_secret_file(const std::string& path);

// Atomically replaces the file, which has `contents`, with the next of the three steps of a rotation: accept a new
// secret, use it, drop the old one. Processes at consecutive steps accept each other. Returns the new contents.
Result<SecretFile> rotate_secret_file(const std::string& path, const SecretFile& contents);

}  // namespace fedpool::rpc
