#pragma once

#include <gmock/gmock.h>

#include "base/status.h"

namespace fedpool::simulation {

inline Status get_status(const Status& status) { return status; }

template <typename Value>
Status get_status(const Result<Value>& result) {
  return result.status();
}

// Matches a Status or Result with `code` and a message that contains `message_part`.
inline auto has_error(absl::StatusCode code, const std::string& message_part = "") {
  return testing::ResultOf([](const auto& result) { return get_status(result); },
                           testing::AllOf(testing::Property(&Status::code, code),
                                          testing::ResultOf(get_message, testing::HasSubstr(message_part))));
}

}  // namespace fedpool::simulation

// Both accept a Status or a Result.
#define EXPECT_OK(...) EXPECT_EQ(::fedpool::simulation::get_status(__VA_ARGS__), ::absl::OkStatus())
#define ASSERT_OK(...) ASSERT_EQ(::fedpool::simulation::get_status(__VA_ARGS__), ::absl::OkStatus())
