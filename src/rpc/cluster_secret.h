#pragma once

#include <array>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/status.h"

namespace fedpool::rpc {

class SecretKey {
 public:
  using Mac = std::array<uint8_t, 32>;

  explicit SecretKey(std::string_view text);

  // Returns an HMAC-SHA-256 of the concatenated `parts`. Results for different values of `purpose` are independent,
  // so this also derives keys.
  [[nodiscard]] Mac compute_mac(std::string_view purpose, std::initializer_list<ByteSpan> parts = {}) const;
  // Identifies the key, and may be published. Never 0.
  [[nodiscard]] uint32_t get_fingerprint() const { return fingerprint_; }

  bool operator==(const SecretKey&) const = default;

 private:
  Mac key_{};
  uint32_t fingerprint_ = 0;
};

// The holder of a gateway credential. The text of a credential is "gateway:NAME:GENERATION:MAC", so a server can derive
// it from the cluster secret and stores none.
struct CredentialSubject {
  std::string name;
  uint32_t generation = 0;  // See membership/gateway_access.h.

  // Returns "gateway:NAME:GENERATION".
  [[nodiscard]] std::string to_string() const;
  bool operator==(const CredentialSubject&) const = default;
};

// Accepts a credential, or the result of CredentialSubject::to_string().
std::optional<CredentialSubject> parse_credential_subject(const std::string& text);
std::string make_gateway_credential(const SecretKey& key, const CredentialSubject& subject);

// The keys of one process: the secret that all servers share, or a gateway credential. Copies share their state, so
// that replace_keys() reaches all of them. Not thread-safe.
class ClusterSecret {
 public:
  using Mac = SecretKey::Mac;

  // `accepted_text`, unless empty, is the other secret of a rotation in progress.
  explicit ClusterSecret(std::string_view text, std::string_view accepted_text = {});

  // The key with which this process authenticates itself.
  [[nodiscard]] const SecretKey& get_primary_key() const { return state_->keys.front(); }
  // The keys that it accepts from others, the primary one first.
  [[nodiscard]] const std::vector<SecretKey>& get_keys() const { return state_->keys; }
  // Present if the primary key is a gateway credential.
  [[nodiscard]] const std::optional<CredentialSubject>& get_subject() const { return state_->subject; }
  [[nodiscard]] Mac compute_mac(std::string_view purpose, std::initializer_list<ByteSpan> parts = {}) const {
    return get_primary_key().compute_mac(purpose, parts);
  }

  void replace_keys(const ClusterSecret& successor) { *state_ = *successor.state_; }

 private:
  struct State {
    std::vector<SecretKey> keys;
    std::optional<CredentialSubject> subject;
  };

  std::shared_ptr<State> state_;
};

// Compares in constant time.
bool is_same_mac(ByteSpan left, ByteSpan right);

}  // namespace fedpool::rpc
