#pragma once

#include <fmt/core.h>

#include <functional>
#include <string_view>

namespace fedpool {

enum class LogLevel { kDebug, kInfo, kWarning, kError, kOff };

using LogSink = std::function<void(LogLevel, std::string_view)>;

// Defaults: level kInfo, and standard error as the sink. An empty `sink` restores the default.
void set_log_level(LogLevel level);
void set_log_sink(LogSink sink);

// Escapes control characters, so that one call yields one line. Drops the line if standard error is full or closed.
void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments);

template <LogLevel kLevel>
struct LogFunction {
  template <typename... Arguments>
  void operator()(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    write_log(kLevel, format, fmt::make_format_args(arguments...));
  }
};

inline constexpr LogFunction<LogLevel::kDebug> log_debug;
inline constexpr LogFunction<LogLevel::kInfo> log_info;
inline constexpr LogFunction<LogLevel::kWarning> log_warning;
inline constexpr LogFunction<LogLevel::kError> log_error;

}  // namespace fedpool
