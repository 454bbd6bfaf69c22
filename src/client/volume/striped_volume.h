#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/clone/clone_source.h"
#include "client/volume.h"
#include "client/volume/admission.h"
#include "client/volume/unwritten_shard_finder.h"
#include "client/volume/volume_map.h"

namespace fedpool::client {

// Splits tenant requests over the shards of a volume, and charges them to the pool's budget.
class StripedVolume final : public Volume, public MapHolder {
 public:
  // `map` is from the pool's layout of `layout_revision`. `request_timeout` starts when the budget admits a request.
  // `source` is null unless the volume is a clone.
  StripedVolume(std::shared_ptr<PoolSession> pool, VolumeId volume_id, VolumeMap map, uint64_t layout_revision,
                Duration request_timeout, std::unique_ptr<CloneSource> source = nullptr)
      : pool_(std::move(pool)),
        volume_id_(volume_id),
        traffic_(pool_->get_traffic(), volume_id),
        map_(std::move(map)),
        layout_revision_(layout_revision),
        request_timeout_(request_timeout),
        source_(std::move(source)) {
    pool_->add_map_holder(*this);
  }

  [[nodiscard]] bool is_later_than(const PoolSession& pool, VolumeId volume_id) const {
    return pool_.get() == &pool && volume_id_ > volume_id && !is_map_lost_;
  }
  traffic::VolumeTraffic& get_traffic() { return traffic_; }
  traffic::TrafficReporter& get_reporter() { return pool_->get_reporter(); }
  WriterClaim& get_claim() { return sessions_.get_claim(); }
  // An encrypted volume serves tasks without its cipher, but no tenant.
  void require_cipher() { is_encrypted_ = true; }
  [[nodiscard]] bool lacks_cipher() const { return is_encrypted_ && !cipher_; }
  // Requires lacks_cipher().
  void set_cipher(std::unique_ptr<encryption::BlockCipher> cipher) { cipher_ = std::move(cipher); }
  // Requires that no tenant has the volume or a snapshot of it open.
  void clear_cipher() { cipher_.reset(); }
  [[nodiscard]] const encryption::BlockCipher* get_cipher() const { return cipher_.get(); }
  // Ignores a map that is not larger.
  void grow_map(VolumeMap map);
  bool verify_map(const proto::PoolLayout& layout, uint64_t rebuild_revision, bool has_new_locators) override;

  [[nodiscard]] std::string get_unique_id() const override {
    return make_unique_volume_id(PoolId{pool_->get_layout().pool_id()}, volume_id_);
  }
  Task<> wait_for_attachment_report() override { return pool_->get_reporter().wait_for_attachment_report(); }
  void join_request_part(bool is_write) override { get_reporter().join_request_part(volume_id_, is_write); }
  void add_connection() override;
  void remove_connection() override;
  [[nodiscard]] std::optional<uint64_t> get_served_rollback_id() override {
    return get_claim().get_rollback_gate().get_served_rollback_id();
  }
  Status resume_client(uint64_t served_rollback_id) override {
    return get_claim().get_rollback_gate().resume_client(served_rollback_id);
  }
  Status resume_migrated_client(uint64_t min_rollback_id) override {
    return get_claim().get_rollback_gate().resume_migrated_client(min_rollback_id);
  }
  [[nodiscard]] KnownRollback get_known_rollback() override {
    const proto::VolumeRollback& rollback = get_claim().get_record().rollback();
    return {rollback.rollback_id(), !rollback.refused_gateways().empty()};
  }
  Task<uint64_t> observe_writers() override;
  void record_interruption() override { get_reporter().record_interruption(volume_id_); }
  void add_writer(std::string_view client_name) override {
    if (connection_count_ > 0) get_reporter().record_writer(volume_id_);
    get_claim().add_writer(client_name);
  }
  void remove_writer(std::string_view client_name, bool has_finished) override {
    get_claim().remove_writer(client_name, has_finished);
  }
  void add_nbd_connection(std::string_view client_name) override { get_claim().add_nbd_connection(client_name); }
  void remove_nbd_connection(std::string_view client_name) override { get_claim().remove_nbd_connection(client_name); }
  void update_guest(Claimant& guest) override {
    if (guest.activity == proto::ExclusiveState::RUNNING) get_reporter().record_writer(volume_id_);
    get_claim().update_guest(guest);
  }
  void remove_guest(Claimant& guest, bool has_finished) override { get_claim().remove_guest(guest, has_finished); }
  [[nodiscard]] uint64_t get_size_bytes() const override { return map_.get_size_bytes(); }
  Task<Result<Buffer>> read(uint64_t offset, uint64_t length) override;
  Task<Result<BufferList>> read_buffers(uint64_t offset, uint64_t length) override {
    return read_part(offset, length, /*is_later_part=*/false);
  }
  Task<Result<BufferList>> read_later_part(uint64_t offset, uint64_t length) override {
    return read_part(offset, length, /*is_later_part=*/true);
  }
  Task<> acquire_range(uint64_t offset, uint64_t length, TimePoint deadline, const RequestOrigin& origin) override;
  Task<Status> write(uint64_t offset, Buffer data, const RequestOrigin& origin) override {
    return write_bytes(offset, std::move(data), origin, nullptr, /*is_later_part=*/false);
  }
  Task<Status> write_later_part(uint64_t offset, Buffer data, const RequestOrigin& origin) override {
    return write_bytes(offset, std::move(data), origin, nullptr, /*is_later_part=*/true);
  }
  Task<Status> write_zeroes(uint64_t offset, uint64_t length, const RequestOrigin& origin) override {
    return zero_bytes(offset, length, origin, nullptr, /*is_later_part=*/false);
  }
  Task<Status> write_part(WriteRequest& request, uint64_t offset, uint64_t length, Buffer data,
                          const RequestOrigin& origin) override;
  Task<> register_writer(PersistentWriter& writer) override;
  Task<Result<std::vector<AllocationExtent>>> get_allocation(uint64_t offset, uint64_t length) override;

  // The rest of the public interface is for the volume's snapshots and their tasks.

  // The part of a request that lies in one stripe.
  struct Piece {
    ShardRange target;
    uint64_t request_offset;  // Of the piece within the request.
    uint64_t first_byte;      // Of the piece within its first block.
    uint64_t length;
    double io_units;
    uint64_t first_volume_block;

    // Returns the piece's bytes, given the data of its blocks, which is empty for zeros. `cipher` may be null.
    [[nodiscard]] Buffer extract_bytes(const Buffer& data, const encryption::BlockCipher* cipher) const;
  };

  // The bytes of a request, divided at the multiples of `piece_bytes`.
  struct PieceLayout {
    uint64_t offset;
    uint64_t length;
    uint64_t piece_bytes;
    uint64_t first_piece = offset / piece_bytes;
    size_t piece_count = divide_rounding_up(offset + length, piece_bytes) - first_piece;
  };

  [[nodiscard]] PieceLayout make_piece_layout(uint64_t offset, uint64_t length, bool is_write) const;
  [[nodiscard]] Piece get_piece(const PieceLayout& layout, size_t index) const;
  [[nodiscard]] Status check_range(uint64_t offset, uint64_t length) const;
  // Describes a nonempty prefix of the range, given the locations of a nonempty prefix of its part in each shard. Only
  // a clone has extents of kInherited.
  Task<Result<std::vector<KindExtent>>> describe_range(
      uint64_t offset, uint64_t length, std::function<Task<Result<Locations>>(ShardRange)> list_locations);
  Task<Result<std::vector<KindExtent>>> describe_live_range(uint64_t offset, uint64_t length);
  // Returns a result of describe_range() as that of get_allocation().
  Task<Result<std::vector<AllocationExtent>>> resolve_allocation(uint64_t offset,
                                                                 Result<std::vector<KindExtent>> extents);
  [[nodiscard]] CloneSource* find_source() const { return source_.get(); }
  [[nodiscard]] const VolumeMap& get_map() const { return map_; }
  [[nodiscard]] PoolSession& get_pool() const { return *pool_; }
  [[nodiscard]] VolumeId get_volume_id() const { return volume_id_; }
  [[nodiscard]] TimePoint get_request_deadline() const { return pool_->get_runtime().get_time() + request_timeout_; }
  // The sessions stay valid while the result exists.
  [[nodiscard]] ScopedIncrement count_request() { return ScopedIncrement(request_count_); }
  Task<Result<ShardSession*>> open_session(uint32_t shard_index) {
    return sessions_.open_session(shard_index, get_request_deadline());
  }
  // `listener` is called with true for the first connection, and with false after the last.
  void set_attachment_listener(std::function<void(bool)> listener) { attachment_listener_ = std::move(listener); }

 private:
  void set_attached(bool is_attached);
  Task<Result<BufferList>> read_part(uint64_t offset, uint64_t length, bool is_later_part);
  // `write_request` may be null.
  Task<Status> write_bytes(uint64_t offset, Buffer data, const RequestOrigin& origin, WriteRequest* write_request,
                           bool is_later_part);
  Task<Status> zero_bytes(uint64_t offset, uint64_t length, const RequestOrigin& origin, WriteRequest* write_request,
                          bool is_later_part);
  // `writer` is null for a read.
  VolumeRequest start_request(const RequestOrigin* writer, uint64_t payload_bytes);
  // Returns the task `operation(index)` for a single piece, or else one that runs `count` of them. If `operation` is a
  // coroutine, it must outlive the task.
  template <typename Operation>
  Task<Status> run_pieces(size_t count, const Operation& operation);
  [[nodiscard]] uint64_t clip_described_length(uint64_t length) const;
  Task<Status> read_piece(VolumeRequest& request, Piece piece, Buffer& output);
  Task<Status> write_piece(VolumeRequest& request, uint32_t shard_index, ShardWrite write, double io_units);
  Task<Status> write_partial_clone_piece(VolumeRequest& request, Piece piece, ShardWrite write);
  // The references must outlive the tasks.
  Task<Status> write_pieces(VolumeRequest& request, uint64_t offset, const Buffer& data);
  Task<Status> write_zero_blocks(VolumeRequest& request, const std::vector<ShardRange>& ranges);
  Task<Result<bool>> is_unwritten(ShardRange range, PersistentWriter* writer, TimePoint deadline);

  std::shared_ptr<PoolSession> pool_;
  VolumeId volume_id_;
  traffic::VolumeTraffic traffic_;
  VolumeMap map_;
  uint64_t layout_revision_;  // The map was valid in this revision.
  bool is_map_lost_ = false;
  bool is_encrypted_ = false;
  std::unique_ptr<encryption::BlockCipher> cipher_;
  size_t connection_count_ = 0;
  std::function<void(bool)> attachment_listener_;
  size_t request_count_ = 0;  // In progress.
  Duration request_timeout_;
  std::unique_ptr<CloneSource> source_;
  ShardSessions sessions_{*pool_, volume_id_, /*is_clone=*/source_ != nullptr};
  UnwrittenShardFinder unwritten_shard_finder_{pool_->get_runtime(), map_,
                                               std::bind_front(&StripedVolume::is_unwritten, this)};
};

// Returns the result of Volume::read_buffers() as that of Volume::read().
Result<Buffer> join_buffers(Result<BufferList> buffers, uint64_t length);

}  // namespace fedpool::client
