#pragma once

#include <fmt/core.h>

#include <map>

#include "encryption/key_service.h"

namespace fedpool::simulation {

// Tests change its fields directly.
struct MemoryKeyService final : encryption::KeyService {
  Task<Status> create_key(std::string key_id) override {
    FEDPOOL_CO_RETURN_IF_ERROR(status);
    secrets.try_emplace(key_id, fmt::format("secret-{}", ++creation_count));
    co_return absl::OkStatus();
  }
  Task<Result<std::string>> get_secret(std::string key_id) override {
    FEDPOOL_CO_RETURN_IF_ERROR(status);
    if (!secrets.contains(key_id)) co_return absl::UnavailableError("there is no key " + key_id);
    co_return secrets.at(key_id);
  }
  Task<Status> destroy_key(std::string key_id) override {
    if (status.ok()) secrets.erase(key_id);
    co_return status;
  }
  Task<Result<std::vector<std::string>>> list_key_ids() override {
    FEDPOOL_CO_RETURN_IF_ERROR(status);
    std::vector<std::string> key_ids;
    key_ids.reserve(secrets.size());
    for (const auto& [key_id, secret] : secrets) key_ids.push_back(key_id);
    co_return key_ids;
  }

  std::map<std::string, std::string> secrets;  // By key_id.
  Status status;                               // Of every call.
  size_t creation_count = 0;
};

}  // namespace fedpool::simulation
