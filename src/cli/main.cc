#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "base/huge_page_pool.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "cli/command_line.h"
#include "cli/output.h"
#include "vhost/socket_keeper.h"

namespace fedpool::cli {
namespace {

int report_error(const Status& status, int exit_code) {
  std::fprintf(stderr, "fedpool: %s\n", get_message(status).c_str());
  return exit_code;
}

// A file that took the descriptor of a closed standard stream would receive the log. Writes to the substitute fail, as
// they would on the closed descriptor.
bool reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0 && open("/dev/null", O_RDONLY) != descriptor) return false;
  }
  return true;
}

int run_program(std::vector<std::string> words) {
  if (!reserve_standard_descriptors())
    return report_error(absl::ErrnoToStatus(errno, "cannot open /dev/null for a closed standard stream"), kExitFailure);
  if (words.size() == 1 && words.front() == vhost::kSocketKeeperArgument) {
    vhost::run_socket_keeper();
    return 0;
  }
#ifdef FEDPOOL_TEST_HOOKS
  if (const char* name = std::getenv("TEST_SWITCH_NAME")) test_hooks::get_switches().at(name) = true;
#endif
  const Result<Invocation> invocation = parse_command_line(std::move(words));
  if (!invocation.ok()) return report_error(invocation.status(), kExitUsage);
  print_text(invocation->help);
  if (invocation->run != nullptr) {
    set_log_level(static_cast<LogLevel>(invocation->arguments.get_number("--log-level")));
    map_program_to_huge_pages();
    const Status status = invocation->run(invocation->arguments);
    if (!status.ok()) return report_error(status, get_exit_code(status));
  }
  return std::ferror(stdout) == 0 ? 0
                                  : report_error(absl::DataLossError("cannot write to standard output"), kExitFailure);
}

}  // namespace
}  // namespace fedpool::cli

int main(int argc, char** argv) { return fedpool::cli::run_program({argv + 1, argv + argc}); }
