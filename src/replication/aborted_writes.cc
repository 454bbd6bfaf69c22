#include "replication/aborted_writes.h"

#include <algorithm>
#include <array>
#include <utility>

#include "replication/version_merge.h"
#include "replication/wire.h"

namespace fedpool::replication {
namespace {

// Also the number of values of the version range.
constexpr int kValuesPerExtent = 4;

}  // namespace

void append_extent_values(const ExtentList& extents, uint64_t base_epoch,
                          google::protobuf::RepeatedField<uint64_t>& values) {
  for (uint64_t end = 0; const Extent& extent : extents) {
    const std::array added{extent.blocks.begin - end, extent.blocks.size(), extent.version.epoch - base_epoch,
                           extent.version.sequence};
    values.Add(added.begin(), added.end());
    end = extent.blocks.end;
  }
}

std::optional<ExtentList> parse_extent_values(std::span<const uint64_t> values, uint64_t base_epoch) {
  if (values.size() % kValuesPerExtent != 0) return std::nullopt;
  ExtentList extents;
  for (uint64_t end = 0; !values.empty(); values = values.subspan(kValuesPerExtent)) {
    const BlockRange blocks{end + values[0], end + values[0] + values[1]};
    if (blocks.begin < std::exchange(end, blocks.end) || !is_valid_range(blocks)) return std::nullopt;
    extents.push_back({blocks, {base_epoch + values[2], values[3]}});
  }
  return extents;
}

AbortedWrites AbortedWrites::from_message(const proto::AbortedWrites& message) {
  constexpr VersionRange kNoVersions{.through = {}};
  const auto& values = message.values();
  if (values.empty() || values.size() % kValuesPerExtent != 0) return {kNoVersions};
  AbortedWrites writes{{{values[0], values[1]}, {values[0] + values[2], values[3]}}};
  writes.has_deferred_blocks = message.has_deferred_blocks();
  writes.last_rewrite = decode_object<Version>(to_bytes(message.last_rewrite()));
  std::optional<ExtentList> reported =
      parse_extent_values(std::span(values.data(), values.size()).subspan(kValuesPerExtent), values[0]);
  if (!reported) return {kNoVersions};
  writes.reported = *std::move(reported);
  return writes;
}

proto::AbortedWrites AbortedWrites::to_message() const {
  proto::AbortedWrites message;
  message.set_has_deferred_blocks(has_deferred_blocks);
  if (last_rewrite != Version{}) *message.mutable_last_rewrite() = to_text(get_object_bytes(last_rewrite));
  const uint64_t epoch = versions.after.epoch;
  const std::array values{epoch, versions.after.sequence, versions.through.epoch - epoch, versions.through.sequence};
  message.mutable_values()->Add(values.begin(), values.end());
  append_extent_values(reported, epoch, *message.mutable_values());
  return message;
}

bool AbortedWrites::aborts_any_block(VersionedRange write) const {
  if (!versions.contains(write.version)) return false;
  for (uint64_t block = write.blocks.begin; block < write.blocks.end;) {
    const Extent extent = find_extent(reported, block);
    if (extent.version < write.version) return true;
    block = extent.blocks.end;
  }
  return false;
}

void merge_aborted_writes(std::vector<AbortedWrites>& list) {
  std::ranges::sort(list, {}, &AbortedWrites::versions);
  ptrdiff_t ended_count = 0;  // These first elements end below all further ones.
  for (AbortedWrites& writes : std::exchange(list, {})) {
    while (ended_count < std::ssize(list) && list[ended_count].versions.through < writes.versions.after) ++ended_count;
    const auto search_end = list.rend() - ended_count;
    const auto earlier = std::find_if(list.rbegin(), search_end, [&](const AbortedWrites& other) {
      return writes.versions.after <= other.versions.through &&
             (writes.reported.empty() || writes.reported == other.reported);
    });
    if (earlier == search_end) {
      list.push_back(std::move(writes));
    } else {
      earlier->has_deferred_blocks |= writes.has_deferred_blocks;
      earlier->versions.through = std::max(earlier->versions.through, writes.versions.through);
    }
  }
}

}  // namespace fedpool::replication
