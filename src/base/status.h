#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <string>

namespace fedpool {

// Operating errors are returned, never thrown. kDeadlineExceeded and kUnavailable leave the outcome unknown.
using Status = absl::Status;

template <typename Value>
using Result = absl::StatusOr<Value>;

inline std::string get_message(const Status& status) { return std::string(status.message()); }

}  // namespace fedpool

#define FEDPOOL_RETURN_IF_ERROR(...)                                                                   \
  do {                                                                                                 \
    if (::fedpool::Status checked_status = (__VA_ARGS__); !checked_status.ok()) return checked_status; \
  } while (false)

#define FEDPOOL_CO_RETURN_IF_ERROR(...)                                                                   \
  do {                                                                                                    \
    if (::fedpool::Status checked_status = (__VA_ARGS__); !checked_status.ok()) co_return checked_status; \
  } while (false)
