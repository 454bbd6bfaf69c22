#pragma once

#include <filesystem>

namespace fedpool {

// Makes the creation or the renaming of `path` durable. Sets errno if it returns false.
[[nodiscard]] bool sync_parent_directory(const std::filesystem::path& path);

}  // namespace fedpool
