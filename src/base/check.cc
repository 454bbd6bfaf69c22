#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace fedpool {

void abort_with_message(const char* file, int line, const char* condition, std::string_view message) {
  fmt::print(stderr, "{}:{}: check failed: {}: {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace fedpool
