#pragma once

#include <functional>
#include <vector>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/ids.h"
#include "base/status.h"
#include "base/task.h"
#include "store/extent.h"

namespace fedpool::store {

// The blocks of one volume within one replica. An object exists from its first write.
struct ObjectId {
  GrantId grant_id{};
  VolumeId volume_id{};

  auto operator<=>(const ObjectId&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const ObjectId& id) {  // NOLINT(readability-identifier-naming)
    return State::combine(std::move(state), id.grant_id, id.volume_id);
  }
};

// Limit for a read and for a write with data. A write of zeros may have any length.
inline constexpr uint64_t kMaxTransferBlocks = 256;
// Replicas compare the digests of ranges that are aligned to this.
inline constexpr uint64_t kDigestRegionBlocks = 1024;

// Retained blocks may exceed the capacity of a store by this much, so that a full one accepts reversible writes.
inline constexpr uint64_t kUndoSpareBlocks = 32;

// About the index charge of one extent of zeros; see BlockStore::get_index_charge.
inline constexpr uint64_t kExtentChargeBytes = 1536;

// The value is how many times the uncommitted writes must fit the undo space after a write of that priority. The lower
// priorities thus leave room for the higher ones, on which the release of that space depends.
enum class WritePriority : uint8_t {
  kRecovery = 1,   // A rewrite of an uncommitted block, or a copy from a peer.
  kOldest = 2,     // The write just above the watermark.
  kPipelined = 4,  // Any other write of a tenant.
};

// Blocks of the written object that have, or retain, data of exactly these versions.
using LinkSources = absl::InlinedVector<VersionedRange, 1>;

struct BlockWrite {
  ObjectId object_id;
  BlockRange blocks;
  Version version;
  Buffer data;               // Any alignment. Empty: write zeros, as a tombstone.
  BlockChecksums checksums;  // Of `data`; the caller has verified them.
  Version watermark;         // See BlockStore::get_watermark.
  bool is_repair = false;    // Also replace blocks of an equal version.
  // Also wait until damage to the device can no longer pass for a torn write, which takes a further commit.
  bool is_only_copy = false;
  // Until `version` is released, the store retains the lower versions of the blocks, also those that it receives later.
  // A write of the same version without this flag makes its blocks irreversible. Excludes `is_repair`.
  bool is_reversible = false;
  WritePriority priority = WritePriority::kRecovery;
  // Called, unless it is null, when only the wait of `is_only_copy` or `is_deferrable` remains.
  std::function<void()> handle_durable;
  // If not empty, the write is a link. It has no `data`, and acts as if it had that of these blocks, in this order, but
  // transfers none. Their sizes add up to that of `blocks`. It shares any damage that they have.
  LinkSources link_sources;
  // Save a device request for the record by sharing that of a later commit. Without data, the write waits up to about
  // 250 ms for one. Data is written at once, and then waits for a few requests' time.
  bool is_deferrable = false;
};

// Returns the versions that a write with `watermark` releases: those of its epoch, up to it.
inline VersionRange get_committed_versions(Version watermark) { return {{watermark.epoch, 0}, watermark}; }

enum class WriteVisibility : uint8_t {
  kVisible,
  kSkipped,  // The next lower version counts instead, unless the write is irreversible.
  kAborted,  // The same, but if the write is irreversible, the block's present version counts.
};
using WriteFilter = std::function<WriteVisibility(Version version, uint64_t block_index)>;

struct BlockData {
  ExtentList extents;        // The written parts of the range.
  Buffer data;               // The whole range, with zeros where there is no data. Empty if no extent has data.
  BlockChecksums checksums;  // One per block of `data`.
};

// What a store knows of an object without I/O. All fields are zero for an object that does not exist.
struct ObjectSummary {
  uint64_t digest = 0;     // Of all blocks; see BlockStore::read_digest.
  Version version_bound;   // No block has a higher version.
  uint64_t end_block = 0;  // No block at or after this index has a version.
  uint64_t data_bytes = 0;
};

// The blocks of all objects of one grant.
struct GrantUsage {
  uint64_t data_bytes = 0;
  uint64_t retained_bytes = 0;  // Of the versions below reversible writes. Not part of data_bytes.
  // The size of the reversible writes, except long writes of zeros. Storing them again retains at most this much.
  uint64_t uncommitted_bytes = 0;

  bool operator==(const GrantUsage&) const = default;
};

// Versioned, checksummed blocks on one device. Queries see a write from the time it is durable, and not before.
// A cancelled operation may still take effect.
class BlockStore {
 public:
  virtual ~BlockStore() = default;

  // Stores each block whose present version is lower, and returns once every block of the range durably has at least
  // write.version. Concurrent writes may overlap. A crash leaves each block wholly old or wholly new.
  // Fails with kResourceExhausted if the device or its index is full, or if a reversible write cannot retain what it
  // replaces. Zero writes and irreversible overwrites succeed on a full device.
  // That code means that no block has changed. An index that fills up during a long write of zeros gives kAborted.
  // A link fails with kNotFound, and changes nothing, unless read_prior_blocks() could return all its sources as data.
  virtual Task<Status> write_blocks(BlockWrite write) = 0;
  // Commits the deferrable writes that have started so far without further delay.
  virtual void expedite_writes() = 0;
  // Returns versions and the matching data, as of one instant during the call. Fails with kDataLoss on a bad checksum.
  virtual Task<Result<BlockData>> read_blocks(ObjectId object_id, BlockRange blocks) = 0;

  // Returns the first `max_count` extents with a version in `versions`, clipped to `blocks`. Its cost follows the
  // number of extents above versions.after. Suspends only to read an index page, which may fail, and during a long
  // scan. Each block has its version of some instant during the call; up to kMaxTransferBlocks, of the instant at which
  // it returns.
  virtual Task<Result<ExtentList>> read_extents(ObjectId object_id, BlockRange blocks, VersionRange versions,
                                                size_t max_count) = 0;
  // Returns a hash of the (block index, version) pairs in `blocks` at the instant at which it returns; 0 if there are
  // none. It is equal on all servers for equal pairs, however they are split into extents. Reads at most the index
  // pages at the two ends of `blocks`.
  virtual Task<Result<uint64_t>> read_digest(ObjectId object_id, BlockRange blocks) = 0;
  // Returns the size of the blocks that have data, at the same cost.
  virtual Task<Result<uint64_t>> count_data_bytes(ObjectId object_id, BlockRange blocks) = 0;
  // Returns their part of get_index_charge(), at the same cost.
  virtual Task<Result<uint64_t>> count_index_charge(ObjectId object_id, BlockRange blocks) = 0;
  [[nodiscard]] virtual ObjectSummary get_summary(ObjectId object_id) const = 0;
  // Returns the highest BlockWrite::watermark among the writes that changed the object, also after a restart.
  [[nodiscard]] virtual Version get_watermark(ObjectId object_id) const = 0;

  // Returns the reversible writes that are not released, overwritten ones included, sorted by version.
  [[nodiscard]] virtual std::vector<VersionedRange> list_reversible_writes(ObjectId object_id) const = 0;
  // As read_extents() and read_blocks(), but with the highest visible version of each block. The first takes up to
  // kDigestRegionBlocks.
  virtual Task<Result<ExtentList>> read_prior_extents(ObjectId object_id, BlockRange blocks, WriteFilter filter) = 0;
  virtual Task<Result<BlockData>> read_prior_blocks(ObjectId object_id, BlockRange blocks, WriteFilter filter) = 0;
  // Returns one such extent, with the zero version for unwritten blocks, for a nonempty prefix of `blocks`. These may
  // have any length, but `filter` must be the same for all of them.
  virtual Task<Result<Extent>> read_first_prior_extent(ObjectId object_id, BlockRange blocks, WriteFilter filter) = 0;
  // Makes `versions` irreversible with a later commit, which frees what they have replaced. A discard releases its
  // versions too. No shortage releases any. Returns whether a release of any object awaits the next commit.
  virtual bool release_versions(ObjectId object_id, VersionRange versions) = 0;

  // Returns the blocks with a version of at most `through` to the never-written state; kMaxVersion deletes the object.
  // Is ordered after the writes that started earlier. Durable on return; succeeds on a full device.
  // Deletion is atomic and takes constant time. Otherwise, as for a long write of zeros, the blocks are processed in
  // ascending parts; a crash may keep only the first, and later changes may pass the others.
  virtual Task<Status> discard_blocks(ObjectId object_id, Version through) = 0;

  // Both are sorted.
  [[nodiscard]] virtual std::vector<GrantId> list_grants() const = 0;
  [[nodiscard]] virtual std::vector<VolumeId> list_volumes(GrantId grant_id) const = 0;

  // Returns how many bytes of block data the store can hold at any fragmentation.
  [[nodiscard]] virtual uint64_t get_capacity_bytes() const = 0;
  // Both exclude the retained blocks.
  [[nodiscard]] virtual uint64_t get_used_bytes() const = 0;
  [[nodiscard]] uint64_t get_used_bytes(GrantId grant_id) const { return get_usage(grant_id).data_bytes; }
  [[nodiscard]] virtual GrantUsage get_usage(GrantId grant_id) const = 0;
  // The index of a store is sized for its capacity. Returns the bytes of capacity whose share of the index the grant
  // takes. That exceeds its data only with many extents of zeros, or many small objects.
  [[nodiscard]] virtual uint64_t get_index_charge(GrantId grant_id) const = 0;
};

}  // namespace fedpool::store
