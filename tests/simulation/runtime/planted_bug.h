#pragma once

#include <absl/cleanup/cleanup.h>

#include <string>

#include "base/test_hooks.h"

namespace fedpool::simulation {

// The bug stays enabled until the result is destroyed.
[[nodiscard]] inline auto enable_planted_bug(const std::string& name) {
  bool& is_enabled = test_hooks::get_planted_bugs().at(name);
  is_enabled = true;
  return absl::Cleanup([&is_enabled] { is_enabled = false; });
}

}  // namespace fedpool::simulation
