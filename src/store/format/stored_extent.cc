#include "store/format/stored_extent.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace fedpool::store {
namespace {

template <typename Value>
uint64_t hash_value(const Value& value) {
  return XXH3_64bits(&value, sizeof(value));
}

}  // namespace

// The digest is the sum over the blocks of hash(version) x (hash(index + 1) - hash(index)). It telescopes, so that it
// takes constant time and does not depend on how blocks are grouped into extents.
ExtentSummary ExtentSummary::from_extent(const StoredExtent& extent) {
  if (extent.is_erasure()) return {};
  return {(hash_value(extent.version) | 1) * (hash_value(extent.blocks.end) - hash_value(extent.blocks.begin)),
          extent.get_run().block_count, extent.version};
}

}  // namespace fedpool::store
