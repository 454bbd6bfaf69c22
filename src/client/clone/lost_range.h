#pragma once

// Marks the error of a clone's read with the blocks of its source that a recovery has given up.

#include <cstring>
#include <optional>

#include "base/status.h"
#include "store/extent.h"

namespace fedpool::client {

inline constexpr absl::string_view kLostRangeUrl = "fedpool/lost-range";

// `blocks` are volume blocks, which are the same in every source of a chain.
inline Status add_lost_range(Status status, BlockRange blocks) {
  status.SetPayload(kLostRangeUrl,
                    absl::Cord(absl::string_view(reinterpret_cast<const char*>(&blocks), sizeof(blocks))));
  return status;
}

inline std::optional<BlockRange> find_lost_range(const Status& status) {
  const auto payload = status.GetPayload(kLostRangeUrl);
  if (!payload || payload->size() != sizeof(BlockRange)) return std::nullopt;
  BlockRange blocks;
  std::memcpy(&blocks, std::string(*payload).data(), sizeof(blocks));
  return blocks;
}

}  // namespace fedpool::client
