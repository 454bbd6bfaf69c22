#include "base/log.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace fedpool
