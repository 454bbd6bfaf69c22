#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <atomic>
#include <cstdint>
#include <cstdlib>
namespace fedpool {
inline std::atomic<uint64_t>* trial_words() {
  static auto* const words = []() -> std::atomic<uint64_t>* {
    const char* path = std::getenv("TRIAL_COUNTERS");
    const int d = path != nullptr ? open(path, O_RDWR) : -1;
    auto* w = static_cast<std::atomic<uint64_t>*>(mmap(nullptr, 1 << 16, PROT_READ | PROT_WRITE, d < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED, d, 0));
    if (const char* m = std::getenv("TRIAL_MASK")) w[0] = std::atoll(m);
    return w;
  }();
  return words;
}
inline bool trial(int bit) { return trial_words()[0].load(std::memory_order_relaxed) >> bit & 1; }
inline void tcount(int key, uint64_t n = 1) { trial_words()[8 * key].fetch_add(n, std::memory_order_relaxed); }
}
