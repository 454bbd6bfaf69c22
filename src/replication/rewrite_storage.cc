#include "replication/rewrite_storage.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "replication/shaped_store.h"

namespace fedpool::replication {
namespace {

// Bounds the device reads for one write. The contents of a failed settlement are usually in the first version.
constexpr int kMaxComparedVersionCount = 4;

// Returns for each block of `write` a version that has the same bytes and is intact, or the zero version.
Task<std::vector<Version>> find_equal_versions(store::BlockStore& store, const store::BlockWrite& write) {
  const uint64_t begin = write.blocks.begin;
  std::vector<Version> sources(write.blocks.size());
  std::vector<Version> first_skipped(write.blocks.size(), kMaxVersion);
  for (int count = 0; count < kMaxComparedVersionCount && std::ranges::count(sources, Version{}) > 0; ++count) {
    store::WriteFilter filter = [first_skipped, begin](Version version, uint64_t block_index) {
      return version >= first_skipped[block_index - begin] ? store::WriteVisibility::kSkipped
                                                           : store::WriteVisibility::kVisible;
    };
    const Result<store::BlockData> stored =
        co_await store.read_prior_blocks(write.object_id, write.blocks, std::move(filter));
    if (!stored.ok()) break;
    bool has_lower_version = false;
    for (const Extent& extent : stored->extents) {
      for (uint64_t index = extent.blocks.begin; index < extent.blocks.end; ++index) {
        if (sources[index - begin] != Version{}) continue;
        has_lower_version |= std::exchange(first_skipped[index - begin], extent.version) > extent.version;
        if (!extent.is_zero && std::ranges::equal(slice_blocks(stored->data, begin, {index, index + 1}),
                                                  slice_blocks(write.data, begin, {index, index + 1}))) {
          sources[index - begin] = extent.version;
        }
      }
    }
    if (!has_lower_version) break;
  }
  co_return sources;
}

// Stores `blocks` of `write` as a link to the version `source`, or with their data if that is zero or gone.
Task<Status> store_part(store::BlockStore& store, market::SpaceBudget& space, const store::BlockWrite& write,
                        BlockRange blocks, Version source) {
  store::BlockWrite part = slice_write(write, blocks);
  part.is_only_copy = write.is_only_copy;
  if (source != Version{}) {
    FEDPOOL_COVER("replication.rewrite_linked");
    part.data = {};
    part.checksums.clear();
    part.link_sources = {{source, blocks}};
  }
  market::SpaceBudget::Reservation reservation;
  FEDPOOL_CO_RETURN_IF_ERROR(co_await space.reserve_space(part, reservation));
  Status status = co_await store.write_blocks(std::move(part));
  if (source != Version{} && absl::IsNotFound(status)) status = co_await store_part(store, space, write, blocks, {});
  co_return status;
}

}  // namespace

Task<Status> store_rewrite(store::BlockStore& store, market::SpaceBudget& space, store::BlockWrite write) {
  // A copy needs no read, but must leave as much room as a tenant's write.
  const bool may_link = write.is_reversible && !write.data.empty();
  const store::WritePriority priority = write.priority;
  if (may_link) write.priority = store::WritePriority::kPipelined;
  market::SpaceBudget::Reservation reservation;
  Status status = co_await space.reserve_space(write, reservation);
  write.priority = priority;
  if (status.ok()) co_return co_await store.write_blocks(std::move(write));
  if (!may_link) co_return status;

  const std::vector<Version> sources = co_await find_equal_versions(store, write);
  for (size_t first = 0, end = 0; first < sources.size(); first = end) {
    while (end < sources.size() && sources[end] == sources[first]) ++end;
    FEDPOOL_CO_RETURN_IF_ERROR(co_await store_part(
        store, space, write, {write.blocks.begin + first, write.blocks.begin + end}, sources[first]));
  }
  co_return absl::OkStatus();
}

}  // namespace fedpool::replication
