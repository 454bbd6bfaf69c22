#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"

namespace fedpool::encryption {

// Stores the secrets of encrypted volumes outside of the cluster. A `key_id` is the ID in the volume's export name.
// Every method is idempotent.
class KeyService {
 public:
  virtual ~KeyService() = default;

  // Durably stores a random secret. Never replaces one.
  virtual Task<Status> create_key(std::string key_id) = 0;
  virtual Task<Result<std::string>> get_secret(std::string key_id) = 0;
  virtual Task<Status> destroy_key(std::string key_id) = 0;
  virtual Task<Result<std::vector<std::string>>> list_key_ids() = 0;

  // The ID of a key that the service has had, or empty. It spares open_cipher() a listing.
  std::string known_key_id;
};

}  // namespace fedpool::encryption
