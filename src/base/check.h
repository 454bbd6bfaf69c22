#pragma once

#include <fmt/core.h>

#include <string_view>

namespace fedpool {

[[noreturn]] void abort_with_message(const char* file, int line, const char* condition, std::string_view message);

}  // namespace fedpool

// Aborts, in release builds too, if an invariant is violated. The remaining arguments are passed to fmt::format.
#define FEDPOOL_CHECK(condition, ...)                \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::fedpool::abort_with_message(__FILE__, __LINE__, #condition, ::fmt::format(__VA_ARGS__)))
