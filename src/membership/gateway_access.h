#pragma once

#include <cstdint>

// Each gateway name has a generation, which starts at 0 and only grows. A revocation makes it odd, and the next
// credential makes it even again. A credential names the generation in which it was issued.

namespace fedpool::membership {

inline bool is_revoked_generation(uint32_t generation) { return generation % 2 == 1; }

}  // namespace fedpool::membership
