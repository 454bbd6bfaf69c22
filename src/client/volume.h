#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/export_name.h"
#include "base/status.h"
#include "base/task.h"
#include "base/units.h"
#include "runtime/scoped_increment.h"
#include "traffic/write_source.h"

namespace fedpool::client {

class PersistentWriter;
class WriteRequest;

class Claimant;

// The connection on which a write arrived.
class RequestOrigin : public traffic::WriteSource {
 public:
  // Whether the tenant has disconnected by now, and so may have resent its writes elsewhere. Called after each fence.
  [[nodiscard]] virtual bool is_disconnected() const = 0;
  // Requires is_disconnected(). Returns once that answer is final: unread input may show that the tenant has only
  // stopped sending, and awaits its replies.
  virtual Task<> wait_for_final_input() const { co_return; }

  // Over a network, the news of a disconnection can be late. Returns whether it cannot be older than the gateway's
  // fence `fence_number`. Writes of one block by two origins also count as a fence.
  [[nodiscard]] virtual bool is_confirmed(uint64_t /*fence_number*/) const { return true; }
  // Asks the tenant's host until is_confirmed(fence_number). `fence_count` is the number of the gateway's latest fence.
  // Fails with kDeadlineExceeded if the host has been silent for `timeout`, which includes the time before this call,
  // or with kAborted if the connection must close.
  virtual Task<Status> wait_for_confirmation(uint64_t /*fence_number*/, uint64_t /*fence_count*/,
                                             std::optional<Duration> /*timeout*/) const {
    co_return absl::OkStatus();
  }
  // Whether a later connection of the tenant may have caused the fence `conflict_number` after it closed this one.
  [[nodiscard]] virtual bool is_superseded(uint64_t /*conflict_number*/) const { return false; }

  // Whether the tenant awaits no reply, and has left its writes to be completed, and may have closed the connection
  // before the fence `fence_number`, which had ended by `time`.
  [[nodiscard]] virtual bool is_abandoned(uint64_t /*fence_number*/, TimePoint /*time*/) const { return false; }

  // The result counts a write that waits for a rate limit of its volume.
  [[nodiscard]] ScopedIncrement count_throttled_write() const { return ScopedIncrement(throttled_write_count_); }
  [[nodiscard]] bool has_throttled_write() const { return throttled_write_count_ > 0; }

  // As is_disconnected(), but asks the connection only once per value of the gateway's `fence_count`.
  [[nodiscard]] bool is_disconnected_after_fence(uint64_t fence_count) const {
    if (fence_count != verified_fence_count_ && is_disconnected()) return true;
    verified_fence_count_ = fence_count;
    return false;
  }

  // Null for the gateway's NBD clients, which share their claim of an exclusive volume.
  [[nodiscard]] virtual Claimant* find_claimant() const { return nullptr; }
  // Is equal for the connections of one NBD client. Only one of those clients uses that claim at a time.
  [[nodiscard]] virtual std::string_view get_client_name() const { return {}; }

  // Nonzero. Unlike its address, no later origin has it.
  [[nodiscard]] uint64_t get_id() const { return id_; }

 private:
  static inline std::atomic<uint64_t> last_id_ = 0;

  uint64_t id_ = ++last_id_;
  mutable uint64_t verified_fence_count_ = 0;
  mutable size_t throttled_write_count_ = 0;
};

using BufferList = absl::InlinedVector<Buffer, 1>;

struct KnownRollback {
  uint64_t rollback_id = 0;
  bool refuses_gateway = false;  // See proto::VolumeRollback.refused_gateways.
};

struct AllocationExtent {
  uint64_t length = 0;
  bool is_zero = false;
};

// A linearizable block device. Offsets and lengths are in bytes, with any alignment; the range must be nonempty and
// within the volume. Requests may run concurrently and may be cancelled; each 4 KiB block is updated atomically.
//
// Errors: kAborted if another gateway took over and the outcome of a write is unknown (close the connection without a
// reply); kResourceExhausted if there is no space; kPermissionDenied if this host may not write; any other code is an
// I/O error.
class Volume {
 public:
  virtual ~Volume() = default;

  // Returns ExportName::unique_id.
  [[nodiscard]] virtual std::string get_unique_id() const = 0;
  // Brackets the time in which a client can send requests. The volume is then attached, which prevents its deletion.
  virtual void add_connection() {}
  virtual void remove_connection() {}
  // Call before remove_connection() unless the client has closed the connection. It may then return with its caches, so
  // a rollback refuses this gateway.
  virtual void record_interruption() {}
  // Takes over the shards, so that the earlier writes of other clients are known to precede those of a new connection.
  // Returns the number of the gateway's latest fence. It leaves out a shard that does not answer in time.
  virtual Task<uint64_t> observe_writers() { co_return 0; }
  // Brackets the time in which an NBD connection that writes is open. Another client can claim an exclusive volume
  // after the last one of the holder, if that `has_finished`; otherwise the holder is expected to connect again.
  virtual void add_writer(std::string_view /*client_name*/) {}
  virtual void remove_writer(std::string_view /*client_name*/, bool /*has_finished*/) {}
  // Brackets every NBD connection, because a holder that has connected again may not write for a long time.
  virtual void add_nbd_connection(std::string_view /*client_name*/) {}
  virtual void remove_nbd_connection(std::string_view /*client_name*/) {}
  // Likewise for the connection of a guest. Call update_guest() first, and after each change of its activity.
  virtual void update_guest(Claimant& /*guest*/) {}
  virtual void remove_guest(Claimant& /*guest*/, bool /*has_finished*/) {}
  // Returns once the manager knows of the added connections, or an attempt to tell it has failed.
  virtual Task<> wait_for_attachment_report() { co_return; }
  // The ID of the latest rollback, or 0, in the contents that the connected clients have seen, if they have seen any.
  [[nodiscard]] virtual std::optional<uint64_t> get_served_rollback_id() { return std::nullopt; }
  // Requires a connection, whose client has kept that ID from an earlier one. If the volume was rolled back since, this
  // call or each request fails with kPermissionDenied.
  virtual Status resume_client(uint64_t /*served_rollback_id*/) { return absl::OkStatus(); }
  // The same for a guest that has migrated, and has seen at least that rollback. It fails only for a rollback that
  // refuses a gateway, because the memory of a guest that has closed its connection may match the snapshot.
  virtual Status resume_migrated_client(uint64_t /*min_rollback_id*/) { return absl::OkStatus(); }
  // The latest that this gateway knows of.
  [[nodiscard]] virtual KnownRollback get_known_rollback() { return {}; }

  // Call right after a successful read or write that continues a client's request, so that the usage counts both as
  // one.
  virtual void join_request_part(bool /*is_write*/) {}

  // May grow when the volume is opened again.
  [[nodiscard]] virtual uint64_t get_size_bytes() const = 0;
  virtual Task<Result<Buffer>> read(uint64_t offset, uint64_t length) = 0;
  // As read(), but may return the data in consecutive parts, which saves a copy.
  virtual Task<Result<BufferList>> read_buffers(uint64_t offset, uint64_t length) {
    Result<Buffer> data = co_await read(offset, length);
    if (!data.ok()) co_return data.status();
    co_return BufferList{*std::move(data)};
  }
  // As read_buffers() and write(), for the rest of a client's request, which --max-iops has already counted.
  virtual Task<Result<BufferList>> read_later_part(uint64_t offset, uint64_t length) {
    return read_buffers(offset, length);
  }
  virtual Task<Status> write_later_part(uint64_t offset, Buffer data, const RequestOrigin& origin) {
    return write(offset, std::move(data), origin);
  }
  // Takes over the shards of the range together, so that the writes that follow need no fence each.
  virtual Task<> acquire_range(uint64_t /*offset*/, uint64_t /*length*/, TimePoint /*deadline*/,
                               const RequestOrigin& /*origin*/) {
    co_return;
  }
  // Both return once the write is durable on a write quorum. `origin` must outlive the task.
  virtual Task<Status> write(uint64_t offset, Buffer data, const RequestOrigin& origin) = 0;
  virtual Task<Status> write_zeroes(uint64_t offset, uint64_t length, const RequestOrigin& origin) = 0;
  // As write(), or as write_zeroes() if `data` is empty, for the next part of `request`. After a failure, the same call
  // may be repeated, and no block takes effect twice: it fails with kUnknown if another client may have replaced one.
  virtual Task<Status> write_part(WriteRequest& /*request*/, uint64_t offset, uint64_t length, Buffer data,
                                  const RequestOrigin& origin) {
    return data.empty() ? write_zeroes(offset, length, origin) : write(offset, std::move(data), origin);
  }
  // Registers `writer` in each shard in which it never was, also after a resize. Runs until it is cancelled. A write
  // does not wait for this, but the source of a migration is recognized only in those shards.
  virtual Task<> register_writer(PersistentWriter& /*writer*/) { co_return; }
  // Describes a nonempty prefix of the range, with the consistency of a read. Adjacent extents differ in is_zero.
  virtual Task<Result<std::vector<AllocationExtent>>> get_allocation(uint64_t offset, uint64_t length) = 0;
};

struct ChangeExtent {
  uint64_t length = 0;
  bool is_changed = false;
};

struct SnapshotName {
  uint64_t snapshot_id = 0;
  std::string name;
};

// A read-only volume whose contents never change. Its reads do not depose the writer of the live volume.
// get_unique_id() is that of the live volume. Writes fail with kPermissionDenied. Once the snapshot is deleted or
// expired, a request either returns its former contents or fails with kNotFound.
class Snapshot : public Volume {
 public:
  [[nodiscard]] virtual uint64_t get_snapshot_id() const = 0;
  // Returns the volume's READY snapshots that preceded this one when it was opened, oldest first.
  [[nodiscard]] virtual const std::vector<SnapshotName>& list_earlier_snapshots() const = 0;
  // Describes a nonempty prefix of the range. Adjacent extents differ in is_changed. A block that is not changed has
  // the same contents in the earlier snapshot `base_snapshot_id`. Fails with kNotFound if that no longer exists.
  virtual Task<Result<std::vector<ChangeExtent>>> get_changes(uint64_t base_snapshot_id, uint64_t offset,
                                                              uint64_t length) = 0;
};

// The pre-shared key of a credential, and the layout in which it was found.
struct CredentialKey {
  std::string key;
  PoolId pool_id{};
  uint64_t layout_revision = 0;

  [[nodiscard]] bool is_same_key(const CredentialKey& other) const {
    return key == other.key && pool_id == other.pool_id;
  }
};

// The volumes of a cluster. It must outlive them, and a volume must outlive its requests.
class VolumeCatalog {
 public:
  virtual ~VolumeCatalog() = default;

  // Waits during a cold start or an election. Fails with kNotFound only if the pool or the volume does not exist.
  virtual Task<Result<std::shared_ptr<Volume>>> open_volume(ExportName name) = 0;
  // As open_volume(), for a volume that another catalog has just opened with `size_bytes`. Waits for no election.
  virtual Task<Result<std::shared_ptr<Volume>>> reopen_volume(ExportName name, uint64_t /*size_bytes*/) {
    return open_volume(std::move(name));
  }
  // As open_volume(), for a READY snapshot of the volume `name`. Fails with kNotFound if there is none.
  virtual Task<Result<std::shared_ptr<Snapshot>>> open_snapshot(ExportName /*name*/, std::string /*snapshot_name*/) {
    co_return absl::NotFoundError("this catalog has no snapshots");
  }
  // Returns once the pools have recorded the usage of the volumes and the end of their claims, or after two seconds
  // without progress on each.
  virtual Task<> flush_usage() { co_return; }
  virtual Task<Result<std::vector<std::string>>> list_pools() = 0;
  // Returns the export names without "POOL/". With `pool_id`, fails with kNotFound if the name belongs to another pool.
  virtual Task<Result<std::vector<std::string>>> list_volumes(std::string pool_name, std::optional<PoolId> pool_id) = 0;
  // Returns the pre-shared key of a credential of the pool, or kNotFound if there is none or it is revoked.
  virtual Task<Result<CredentialKey>> get_credential_key(std::string pool_name, std::string identity) = 0;
  // As get_credential_key(), given an earlier result of any catalog. Needs no manager, and may be 1 s out of date.
  virtual Task<Result<CredentialKey>> refresh_credential_key(std::string pool_name, std::string identity,
                                                             CredentialKey /*known*/) {
    return get_credential_key(std::move(pool_name), std::move(identity));
  }
};

}  // namespace fedpool::client
