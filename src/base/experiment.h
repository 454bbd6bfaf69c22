#pragma once
#include <fcntl.h>
#include <sys/mman.h>

#include <cstdlib>
// Settings that bench/experiment.py changes at run time, through a shared file. A slot holds the value plus one.
inline volatile long* get_experiment_slot(const char* name) {
  static long defaults[4093];
  static long* const slots = getenv("X_FILE") ? static_cast<long*>(mmap(nullptr, sizeof(defaults), PROT_READ, MAP_SHARED, open(getenv("X_FILE"), O_RDONLY), 0)) : defaults;
  long index = 0;
  for (; *name; ++name) index = (index * 131 + *name) % 4093;
  return slots + index;
}
#define EXPERIMENT(name, fallback) ([]() -> long { static volatile long* const slot = get_experiment_slot(name); const long value = *slot; return value ? value - 1 : fallback; }())
