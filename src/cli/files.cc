#include "cli/files.h"

#include <fcntl.h>
#include <grp.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "base/directory_sync.h"
#include "base/file_descriptor.h"
#include "base/units.h"

namespace fedpool::cli {

Result<std::string> read_small_file(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string contents;
  for (std::array<char, kBlockBytes> chunk{}; contents.size() <= kMiB;) {
    const ssize_t length = file.is_open() ? read(file.get(), chunk.data(), chunk.size()) : -1;
    if (length < 0) return absl::ErrnoToStatus(errno, "cannot read " + path.string());
    if (length == 0) return contents;
    contents.append(chunk.data(), length);
  }
  return absl::InvalidArgumentError(path.string() + " is larger than 1 MiB");
}

Status replace_file(const std::filesystem::path& path, std::string_view contents) {
  // Several processes may replace one file.
  const std::string temporary_path = path.string() + ".tmp" + std::to_string(gettid());
  const FileDescriptor file(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | O_DSYNC, 0644));
  if (file.is_open()) {
    errno = ENOSPC;  // A short write sets no error code.
    if (write(file.get(), contents.data(), contents.size()) == std::ssize(contents) &&
        ::rename(temporary_path.c_str(), path.c_str()) == 0 && sync_parent_directory(path))
      return absl::OkStatus();
  }
  Status status = absl::ErrnoToStatus(errno, "cannot write " + path.string());
  unlink(temporary_path.c_str());
  return status;
}

Status make_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  return absl::ErrnoToStatus(error.value(), "cannot create directory " + path.string());
}

Result<Group> find_group(const std::string& group_name) {
  group storage{};
  group* entry = nullptr;
  std::string strings(kMiB, '\0');
  getgrnam_r(group_name.c_str(), &storage, strings.data(), strings.size(), &entry);
  if (entry == nullptr) return absl::InvalidArgumentError("the group '" + group_name + "' does not exist");
  return Group{group_name, entry->gr_gid};
}

Status grant_group_access(const std::string& path, const std::string& group_name) {
  const Result<Group> group = find_group(group_name);
  return group.ok() ? grant_group_access(path, *group) : group.status();
}

Status grant_group_access(const std::string& path, const Group& group) {
  if (chown(path.c_str(), static_cast<uid_t>(-1), group.id) != 0 || chmod(path.c_str(), 0660) != 0) {
    return absl::ErrnoToStatus(errno, "cannot give " + path + " to the group '" + group.name + "'");
  }
  return absl::OkStatus();
}

}  // namespace fedpool::cli
