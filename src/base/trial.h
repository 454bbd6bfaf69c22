#pragma once

#include <cstdlib>

// Returns the integer value of the environment variable `name`, or 0.
#define FEDPOOL_TRIAL(name) \
  ([] { static const int value = std::getenv(name) ? std::atoi(std::getenv(name)) : 0; return value; }())
