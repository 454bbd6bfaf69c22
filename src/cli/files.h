#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "base/status.h"

namespace fedpool::cli {

// Refuses a file that is larger than 1 MiB.
Result<std::string> read_small_file(const std::filesystem::path& path);
// After a crash, `path` has either its former or its new contents.
Status replace_file(const std::filesystem::path& path, std::string_view contents);
// Also creates the parents. Succeeds if the directory exists.
Status make_directory(const std::filesystem::path& path);

struct Group {
  std::string name;
  gid_t id = 0;
};

// May block on a directory service.
Result<Group> find_group(const std::string& group_name);
// Both give the file at `path` that group and mode 0660.
Status grant_group_access(const std::string& path, const Group& group);
Status grant_group_access(const std::string& path, const std::string& group_name);

}  // namespace fedpool::cli
