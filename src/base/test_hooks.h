#pragma once

// FEDPOOL_COVER("module.path") counts that a rare path ran.
// FEDPOOL_PLANTED_BUG("name") is true only while the simulator verifies that it detects this bug.
// FEDPOOL_TEST_SWITCH("name") is true while a test forces a valid mode that would be costly to reach.
// A release build contains none of them.

#ifdef FEDPOOL_TEST_HOOKS

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>

namespace fedpool::test_hooks {

// These maps list every hook that is linked into the program, from the start of main().
inline std::map<std::string, uint64_t>& get_coverage_counts() {
  static std::map<std::string, uint64_t> counts;
  return counts;
}

inline std::map<std::string, bool>& get_planted_bugs() {
  static std::map<std::string, bool> is_enabled_by_name;
  return is_enabled_by_name;
}

inline std::map<std::string, bool>& get_switches() {
  static std::map<std::string, bool> is_enabled_by_name;
  return is_enabled_by_name;
}

template <size_t kLength>
struct HookName {
  constexpr HookName(const char (&literal)[kLength]) { std::copy_n(literal, kLength, text); }
  char text[kLength]{};
};

template <HookName kName>
inline uint64_t& coverage_count = get_coverage_counts()[kName.text];

template <HookName kName>
inline const bool& is_bug_enabled = get_planted_bugs()[kName.text];

template <HookName kName>
inline const bool& is_switch_enabled = get_switches()[kName.text];

}  // namespace fedpool::test_hooks

#define FEDPOOL_COVER(name) static_cast<void>(++::fedpool::test_hooks::coverage_count<name>)
#define FEDPOOL_PLANTED_BUG(name) (::fedpool::test_hooks::is_bug_enabled<name>)
#define FEDPOOL_TEST_SWITCH(name) (::fedpool::test_hooks::is_switch_enabled<name>)

#else

#define FEDPOOL_COVER(name) static_cast<void>(0)
#define FEDPOOL_PLANTED_BUG(name) (false)
#define FEDPOOL_TEST_SWITCH(name) (false)

#endif
