#pragma once

#include <cstdlib>

// Reads an integer from the environment once, so that one build can run several variants.
#define TRIAL_SETTING(name, fallback)                         \
  ([] {                                                       \
    static const char* text = getenv(name);                   \
    static const long value = text ? atol(text) : (fallback); \
    return value;                                             \
  }())
