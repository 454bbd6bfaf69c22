#include "directory/directory_state.h"

#include <fmt/core.h>

#include <algorithm>

#include "consensus/rebuild_term.h"

namespace fedpool::directory {
namespace {

constexpr size_t kMaxDeletedPoolCount = 16384;
constexpr int kPagePoolCount = 4096;

}  // namespace

DirectoryState::DirectoryState(const proto::DirectorySnapshot& snapshot)
    : scanned_loss_count_(snapshot.scanned_loss_count()),
      histories_(snapshot.histories().begin(), snapshot.histories().end()) {
  for (const proto::RegisterPoolRequest& registration : snapshot.registrations()) {
    register_pool(registration).IgnoreError();
  }
  for (const uint64_t pool_id : snapshot.deleted_pool_ids()) deleted_pool_ids_.push_back(PoolId{pool_id});
}

Status DirectoryState::apply_command(const proto::DirectoryCommand& command) {
  if (command.has_history()) record_history(command.history());
  if (command.has_scanned_loss_count()) {
    scanned_loss_count_ = command.scanned_loss_count();
    return absl::OkStatus();
  }
  if (!command.has_unregister_pool()) return register_pool(command.register_pool());
  unregister_pool(PoolId{command.unregister_pool().pool_id()});
  return absl::OkStatus();
}

bool DirectoryState::is_redundant(const proto::DirectoryCommand& command) const {
  if (command.has_unregister_pool()) return is_deleted(PoolId{command.unregister_pool().pool_id()});
  const proto::PoolRef& pool = command.register_pool().pool();
  const auto entry = registrations_by_name_.find(pool.name());
  return entry != registrations_by_name_.end() && entry->second.pool().SerializeAsString() == pool.SerializeAsString();
}

proto::FindPoolRequest::Response DirectoryState::answer_query(const proto::FindPoolRequest& request) const {
  const auto name = names_by_id_.find(PoolId{request.pool_id()});
  proto::FindPoolRequest::Response response;
  if (request.pool_id() != 0 && name == names_by_id_.end()) {
    response.set_is_deleted(is_deleted(PoolId{request.pool_id()}));
    return response;
  }
  const auto entry = registrations_by_name_.find(request.pool_id() != 0 ? name->second : request.name());
  if (entry != registrations_by_name_.end()) *response.mutable_pool() = entry->second.pool();
  return response;
}

proto::ListDirectoryRequest::Response DirectoryState::answer_query(const proto::ListDirectoryRequest& request) const {
  proto::ListDirectoryRequest::Response response;
  auto entry = registrations_by_name_.upper_bound(request.after_name());
  for (; entry != registrations_by_name_.end() && response.pools_size() < kPagePoolCount; ++entry) {
    *response.add_pools() = entry->second.pool();
  }
  response.set_has_more(entry != registrations_by_name_.end());
  return response;
}

proto::DirectorySnapshot DirectoryState::make_snapshot() const {
  proto::DirectorySnapshot snapshot;
  for (const auto& [name, registration] : registrations_by_name_) *snapshot.add_registrations() = registration;
  for (const PoolId pool_id : deleted_pool_ids_) snapshot.add_deleted_pool_ids(to_number(pool_id));
  snapshot.set_scanned_loss_count(scanned_loss_count_);
  snapshot.mutable_histories()->Assign(histories_.begin(), histories_.end());
  return snapshot;
}

void DirectoryState::record_history(const proto::DirectoryHistory& history) {
  if (includes_position(history.position())) return;
  const auto known = std::ranges::find(histories_, history.position().history_id(),
                                       [](const auto& other) { return other.position().history_id(); });
  (known == histories_.end() ? histories_.emplace_back() : *known) = history;
}

uint64_t DirectoryState::get_history_id(uint64_t loss_count) const {
  const auto history = std::ranges::find(histories_, loss_count, &proto::DirectoryHistory::loss_count);
  return history == histories_.end() ? 0 : history->position().history_id();
}

bool DirectoryState::includes_position(const proto::DirectoryPosition& position) const {
  return std::ranges::any_of(histories_, [&](const proto::DirectoryHistory& history) {
    return history.position().history_id() == position.history_id() &&
           history.position().applied_index() >= position.applied_index();
  });
}

Status DirectoryState::register_pool(const proto::RegisterPoolRequest& request) {
  const std::string& name = request.pool().name();
  const PoolId pool_id{request.pool().pool_id()};
  if (name.empty() || pool_id == PoolId{}) return absl::InvalidArgumentError("a pool needs a name and a pool_id");
  if (is_deleted(pool_id)) return absl::NotFoundError(fmt::format("pool '{}' was deleted", name));
  if (const auto entry = names_by_id_.find(pool_id); entry != names_by_id_.end() && entry->second != name) {
    return absl::InvalidArgumentError(
        fmt::format("pool_id={:016x} already has the name '{}'", to_number(pool_id), entry->second));
  }
  proto::RegisterPoolRequest& registration = registrations_by_name_.try_emplace(name, request).first->second;
  if (registration.pool().pool_id() != to_number(pool_id)) {
    return absl::AlreadyExistsError(fmt::format("pool '{}' already exists", name));
  }
  if (consensus::precedes_rebuild(request.revision(), registration.revision()))
    return absl::AbortedError(fmt::format("pool '{}' was rebuilt since term={}", name, request.revision()));
  if (request.revision() >= registration.revision()) registration = request;
  names_by_id_.emplace(pool_id, name);
  return absl::OkStatus();
}

void DirectoryState::unregister_pool(PoolId pool_id) {
  if (is_deleted(pool_id)) return;
  if (const auto entry = names_by_id_.extract(pool_id)) registrations_by_name_.erase(entry.mapped());
  if (deleted_pool_ids_.size() == kMaxDeletedPoolCount) deleted_pool_ids_.pop_front();
  deleted_pool_ids_.push_back(pool_id);
}

bool DirectoryState::may_have_forgotten(PoolId pool_id) const {
  return deleted_pool_ids_.size() == kMaxDeletedPoolCount && !names_by_id_.contains(pool_id);
}

bool DirectoryState::is_deleted(PoolId pool_id) const {
  return std::ranges::find(deleted_pool_ids_, pool_id) != deleted_pool_ids_.end();
}

}  // namespace fedpool::directory
