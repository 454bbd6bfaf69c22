#pragma once

#include "shaper/shaper.h"
#include "store/background_pacing.h"

namespace fedpool::shaper {

// Returns the pacing for a store on shaper.get_metered_device(). `shaper` must outlive the store.
inline store::BackgroundPacing make_store_pacing(Shaper& shaper) {
  static constexpr auto kAcquirePermit = [](Shaper& shaper, uint64_t byte_count,
                                            store::BackgroundPriority priority) -> Task<store::BackgroundPermit> {
    const IoClass io_class = priority == store::BackgroundPriority::kOptional ? IoClass::kScrub : IoClass::kMaintenance;
    // The store has a few waiting requests at most, so their queue is never full. They share no commit, so the shaper
    // need not batch them as writes.
    Result<Permit> permit =
        co_await shaper.acquire_permit({.io_class = io_class,
                                        .byte_count = byte_count,
                                        .is_urgent = priority == store::BackgroundPriority::kRequired});
    co_return std::make_shared<Result<Permit>>(std::move(permit));
  };
  return {.acquire_permit = std::bind_front(kAcquirePermit, std::ref(shaper)),
          .get_max_request_bytes = [&shaper] { return shaper.get_max_request_bytes(IoClass::kMaintenance); }};
}

}  // namespace fedpool::shaper
