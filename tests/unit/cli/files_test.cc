#include "cli/files.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "simulation/runtime/status_matchers.h"
#include "unit/runtime/temporary_directory.h"

namespace {
std::function<void(int)> observe_fsync;
}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  if (observe_fsync) observe_fsync(descriptor);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

namespace fedpool::cli {
namespace {

TEST(ReplaceFile, SyncsTheDirectoryAfterTheRename) {
  const TemporaryDirectory directory("/dev/shm");
  bool is_entry_synced = false;
  observe_fsync = [&](int descriptor) { is_entry_synced |= faccessat(descriptor, "profile", F_OK, 0) == 0; };
  EXPECT_OK(replace_file(directory.get_path("profile"), "contents"));
  observe_fsync = nullptr;
  EXPECT_TRUE(is_entry_synced);
}

}  // namespace
}  // namespace fedpool::cli
