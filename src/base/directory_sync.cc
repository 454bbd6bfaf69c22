#include "base/directory_sync.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/file_descriptor.h"

namespace fedpool {

bool sync_parent_directory(const std::filesystem::path& path) {
  const std::filesystem::path parent = path.parent_path() / ".";
  const FileDescriptor directory(open(parent.c_str(), O_RDONLY | O_CLOEXEC));
  return directory.is_open() && fsync(directory.get()) == 0;
}

}  // namespace fedpool
