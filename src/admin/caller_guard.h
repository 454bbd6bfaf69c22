#pragma once

#include <functional>
#include <string>

#include "base/status.h"
#include "base/task.h"

namespace fedpool::admin {

// Keeps a change from acting on an object that has got its name only after the caller gave up.
class CallerGuard {
 public:
  CallerGuard() = default;
  // `confirm_caller` succeeds if the caller has been present after that call, and otherwise fails with kCancelled.
  explicit CallerGuard(std::function<Task<Status>()> confirm_caller) : confirm_caller_(std::move(confirm_caller)) {}

  // Call before each attempt, once `request` has the IDs of its objects. Confirmations are scarce, so a repetition of
  // the same request takes none.
  template <typename Request>
  Task<Status> admit_request(Request request) {
    if (!confirm_caller_) co_return absl::OkStatus();
    if constexpr (requires { request.target_change_count(); }) request.clear_target_change_count();
    std::string text = request.GetTypeName() + request.SerializeAsString();
    if (text != admitted_request_) FEDPOOL_CO_RETURN_IF_ERROR(co_await confirm_caller_());
    admitted_request_ = std::move(text);
    co_return absl::OkStatus();
  }

  // For a change of servers or gateways. Call it once, between the lookups and the change. Fails with kUnavailable.
  Task<Status> admit_change() {
    if (!confirm_caller_) co_return absl::OkStatus();
    const Status status = co_await confirm_caller_();
    co_return status.ok() ? status : absl::UnavailableError(status.message());
  }

 private:
  std::function<Task<Status>()> confirm_caller_;
  std::string admitted_request_;
};

}  // namespace fedpool::admin
