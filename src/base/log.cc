#include "base/log.h"

#include <absl/strings/str_replace.h>
#include <poll.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <mutex>

#include "base/names.h"

namespace fedpool {
namespace {

LogLevel minimum_level = LogLevel::kInfo;
LogSink custom_sink;

// Drops the lines that standard error does not accept at once, so that a stalled reader cannot stop the event loop.
class NonblockingSink final : public spdlog::sinks::base_sink<std::mutex> {
 private:
  // A pipe that polls as writable accepts PIPE_BUF bytes without blocking.
  static bool try_write_text(std::string_view text) {
    while (!text.empty()) {
      pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
      if (poll(&request, 1, 0) != 1 || request.revents != POLLOUT) return false;
      const ssize_t byte_count = write(STDERR_FILENO, text.data(), std::min<size_t>(text.size(), PIPE_BUF));
      if (byte_count <= 0) return false;
      text.remove_prefix(byte_count);
    }
    return true;
  }

  bool try_write_message(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    return try_write_text({line.data(), line.size()});
  }

  void sink_it_(const spdlog::details::log_msg& message) override {
    if (dropped_count_ > 0) {
      const std::string notice = fmt::format("dropped {} log lines because standard error was full", dropped_count_);
      if (try_write_message({message.logger_name, spdlog::level::warn, notice})) dropped_count_ = 0;
    }
    if (dropped_count_ > 0 || !try_write_message(message)) ++dropped_count_;
  }

  void flush_() override {}

  uint64_t dropped_count_ = 0;
};

void write_to_standard_error(LogLevel level, std::string_view line) {
  static constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                      spdlog::level::err};
  static spdlog::logger logger = [] {
    spdlog::logger result("fedpool", std::make_shared<NonblockingSink>());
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
  const std::string line =
      escape_control_characters(absl::StrReplaceAll(fmt::vformat(format, arguments), {{"\\", "\\\\"}}));
  if (custom_sink) {
    custom_sink(level, line);
  } else {
    write_to_standard_error(level, line);
  }
}

}  // namespace fedpool
