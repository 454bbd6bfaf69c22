#include "encryption/volume_key.h"

#include <fmt/core.h>

#include "base/export_name.h"
#include "consensus/leader_client.h"
#include "pool/keys.pb.h"

namespace fedpool::encryption {

Task<Result<std::unique_ptr<BlockCipher>>> open_cipher(Runtime& runtime, rpc::Endpoint& endpoint, KeyService* keys,
                                                       const proto::PoolLayout& pool, const proto::VolumeLayout& volume,
                                                       Duration timeout) {
  const std::string prefix = fmt::format("volume {}/{} is encrypted, and ", pool.name(), volume.name());
  if (keys == nullptr) co_return absl::FailedPreconditionError(prefix + "this gateway has no --key-command");
  const std::string key_id = make_unique_volume_id(PoolId{pool.pool_id()}, VolumeId{volume.volume_id()});
  const auto add_prefix = [&](const Status& status) { return Status(status.code(), prefix + get_message(status)); };
  consensus::LeaderClient manager(runtime, endpoint, consensus::GroupId{pool.pool_id()},
                                  {pool.voters().begin(), pool.voters().end()});
  proto::RegisterKeyRequest request;
  request.set_pool_id(pool.pool_id());
  request.set_volume_id(volume.volume_id());
  uint64_t key_check = volume.key_check();
  const auto call_manager = [&]() -> Task<Status> {
    const auto response = co_await manager.call_leader(request, timeout);
    if (response.ok()) key_check = response->key_check();
    if (response.ok() || absl::IsNotFound(response.status())) co_return response.status();
    co_return absl::UnavailableError(
        prefix + "its first attachment needs the pool's manager: " + get_message(response.status()));
  };

  // The layout may be older than the registration of a key that is missing by now.
  if (key_check == 0) FEDPOOL_CO_RETURN_IF_ERROR(co_await call_manager());
  if (key_check == 0) {
    if (const Status status = co_await keys->create_key(key_id); !status.ok()) co_return add_prefix(status);
  }
  const Result<std::string> secret = co_await keys->get_secret(key_id);
  if (!secret.ok()) co_return add_prefix(secret.status());
  auto cipher = std::make_unique<BlockCipher>(key_id, *secret);
  if (key_check == 0) {
    request.set_key_check(cipher->get_key_check());
    FEDPOOL_CO_RETURN_IF_ERROR(co_await call_manager());
  }
  if (key_check == cipher->get_key_check()) co_return cipher;
  co_return absl::FailedPreconditionError(fmt::format(
      "{}--key-command returns another key {} than the volume's; all gateways need one key service", prefix, key_id));
}

}  // namespace fedpool::encryption
