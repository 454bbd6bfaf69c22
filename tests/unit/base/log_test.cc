#include "base/log.h"

#include <gmock/gmock.h>

#include "base/file_descriptor.h"

namespace fedpool {
namespace {

TEST(Log, EscapesControlCharactersButNotQuotes) {
  std::string output;
  set_log_level(LogLevel::kInfo);
  set_log_sink([&](LogLevel, std::string_view line) { output += line; });
  log_debug("below the level");
  log_info("pool '{}'", "a\n\x1b\"é");
  set_log_sink({});
  EXPECT_EQ(output, R"(pool 'a\n\033"é')");
}

TEST(Log, EscapesC1ControlCharactersLineSeparatorsAndInvalidUtf8) {
  std::string output;
  set_log_level(LogLevel::kInfo);
  set_log_sink([&](LogLevel, std::string_view line) { output += line; });
  log_info("{}", "\u009b \u2028 \x9b \\ \xe2\x80");
  set_log_sink({});
  EXPECT_EQ(output, R"(\302\233 \342\200\250 \233 \\ \342\200)");
}

// Redirects standard error to a pipe.
struct LogPipeTest : testing::Test {
  LogPipeTest() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(pipe(descriptors.data()), 0);
    reader = FileDescriptor(descriptors[0]);
    dup2(FileDescriptor(descriptors[1]).get(), STDERR_FILENO);
    set_log_level(LogLevel::kInfo);
  }
  ~LogPipeTest() override { dup2(original_error.get(), STDERR_FILENO); }

  [[nodiscard]] std::string read_output() const {
    std::string output(1 << 21, '\0');
    output.resize(read(reader.get(), output.data(), output.size()));
    return output;
  }

  FileDescriptor original_error{dup(STDERR_FILENO)};
  FileDescriptor reader;
};

TEST_F(LogPipeTest, CountsTheLinesThatAFullPipeDrops) {
  constexpr int kLineCount = 50'000;
  for (int index = 0; index < kLineCount; ++index) log_info("line {}", index);
  const auto written_count = std::ranges::count(read_output(), '\n');
  log_info("last line");
  EXPECT_THAT(read_output(),
              testing::ContainsRegex(fmt::format("dropped {} log lines.*last line", kLineCount - written_count)));
}

TEST_F(LogPipeTest, SurvivesAClosedPipe) {
  const auto log_and_exit = [writer = FileDescriptor(dup(STDERR_FILENO))] {
    dup2(writer.get(), STDERR_FILENO);
    log_info("line");
    std::_Exit(0);
  };
  reader = FileDescriptor();
  EXPECT_EXIT(log_and_exit(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace fedpool
