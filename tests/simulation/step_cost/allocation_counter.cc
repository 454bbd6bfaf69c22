#include "simulation/step_cost/allocation_counter.h"

#include <cstdlib>
#include <new>

namespace {

constexpr uint64_t kCostPerCall = 64;

thread_local uint64_t allocation_cost = 0;

}  // namespace

uint64_t fedpool::simulation::get_allocation_cost() { return allocation_cost; }

// NOLINTBEGIN(cppcoreguidelines-no-malloc,cppcoreguidelines-owning-memory)
void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  allocation_cost += size + kCostPerCall;
  return std::malloc(size);
}

void* operator new(size_t size) {
  void* memory = operator new(size, std::nothrow);
  if (memory == nullptr) std::abort();
  return memory;
}

void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, size_t /*size*/) noexcept { std::free(memory); }
// NOLINTEND(cppcoreguidelines-no-malloc,cppcoreguidelines-owning-memory)
