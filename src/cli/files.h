#pragma once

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

// Gives the file at `path` the group `group_name` and mode 0660.
Status grant_group_access(const std::string& path, const std::string& group_name);

}  // namespace fedpool::cli
