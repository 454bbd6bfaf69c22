#include "base/log.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>

namespace fedpool {
namespace {

LogLevel minimum_level = LogLevel::kInfo;
LogSink custom_sink;

std::string escape_control_characters(const std::string& text) {
  return absl::StrReplaceAll(absl::Utf8SafeCEscape(text), {{"\\'", "'"}, {"\\\"", "\""}});
}

void write_to_standard_error(LogLevel level, std::string_view line) {
  static constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                      spdlog::level::err};
  static spdlog::logger logger = [] {
    spdlog::logger result("fedpool", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    result.set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
    result.set_level(spdlog::level::debug);
    return result;
  }();
  logger.log(kLevels.at(static_cast<size_t>(level)), spdlog::string_view_t(line));
}

}  // namespace

void set_log_level(LogLevel level) { minimum_level = level; }

void set_log_sink(LogSink sink) { custom_sink = std::move(sink); }

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (level < minimum_level) return;
  const std::string line = escape_control_characters(fmt::vformat(format, arguments));
  if (custom_sink) {
    custom_sink(level, line);
  } else {
    write_to_standard_error(level, line);
  }
}

}  // namespace fedpool
