#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/check.h"

namespace fedpool {

// A new directory that is removed with its contents on destruction.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::filesystem::path& parent = "/tmp") : path_(parent / "fedpool-test-XXXXXX") {
    FEDPOOL_CHECK(mkdtemp(path_.data()) != nullptr, "cannot create {}", path_);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  [[nodiscard]] std::string get_path(const std::string& file_name) const { return path_ + "/" + file_name; }

 private:
  std::string path_;
};

}  // namespace fedpool
