#pragma once

#include <map>
#include <memory>

#include "client/snapshot/snapshot_reader.h"
#include "client/volume/striped_volume.h"

namespace fedpool::client {

// Splits the requests to a snapshot over the shards of its volume. They yield to those of tenants, and are not charged
// to the pool's budget.
class StripedSnapshot final : public Snapshot {
 public:
  // `layout` must have a READY snapshot with `snapshot_id`.
  StripedSnapshot(std::shared_ptr<StripedVolume> volume, const proto::VolumeLayout& layout, uint64_t snapshot_id);

  // Without the volume's cipher, reads return the blocks as they are stored.
  void set_cipher(const encryption::BlockCipher* cipher) { cipher_ = cipher; }

  [[nodiscard]] std::string get_unique_id() const override { return volume_->get_unique_id(); }
  void add_connection() override { pool_.get_reporter().add_connection(volume_->get_volume_id()); }
  void remove_connection() override { pool_.get_reporter().remove_connection(volume_->get_volume_id()); }
  Task<> wait_for_attachment_report() override { return volume_->wait_for_attachment_report(); }
  [[nodiscard]] uint64_t get_size_bytes() const override { return sizes_.at(snapshot_id_); }
  [[nodiscard]] uint64_t get_snapshot_id() const override { return snapshot_id_; }
  [[nodiscard]] const std::vector<SnapshotName>& list_earlier_snapshots() const override { return earlier_snapshots_; }
  Task<Result<Buffer>> read(uint64_t offset, uint64_t length) override;
  Task<Result<BufferList>> read_buffers(uint64_t offset, uint64_t length) override {
    return read_part(offset, length, /*is_later_part=*/false);
  }
  Task<Result<BufferList>> read_later_part(uint64_t offset, uint64_t length) override {
    return read_part(offset, length, /*is_later_part=*/true);
  }
  Task<Status> write(uint64_t offset, Buffer data, const RequestOrigin& origin) override;
  Task<Status> write_zeroes(uint64_t offset, uint64_t length, const RequestOrigin& origin) override;
  Task<Result<std::vector<AllocationExtent>>> get_allocation(uint64_t offset, uint64_t length) override;
  Task<Result<std::vector<ChangeExtent>>> get_changes(uint64_t base_snapshot_id, uint64_t offset,
                                                      uint64_t length) override;
  // Returns an empty buffer for zeros. The request is that of a clone, which has passed the limits and the windows.
  Task<Result<Buffer>> read_for_clone(BlockRange blocks, RequestOptions options);
  // Fails as a read of `blocks` would if the snapshot or a source is known to have lost one. Transfers no data.
  Task<Status> check_blocks(BlockRange blocks);

 private:
  using LocationLister = std::function<Task<Result<Locations>>(SnapshotReader&, BlockRange)>;

  Task<Result<BufferList>> read_part(uint64_t offset, uint64_t length, bool is_later_part);
  [[nodiscard]] Status check_range(uint64_t offset, uint64_t length) const;
  // Returns the options of a request that yields to tenants.
  [[nodiscard]] RequestOptions make_options() const;
  // Waits until the window admits `reply_bytes` from the shard.
  Task<Result<std::unique_ptr<BulkWindow::Permit>>> acquire_permit(uint32_t shard_index, uint64_t reply_bytes);
  template <typename Value>
  Task<Result<Value>> run_reader(uint32_t shard_index, const RequestOptions& options,
                                 std::function<Task<Result<Value>>(SnapshotReader&)> operation);
  // Returns the whole blocks of `piece`, or an empty buffer for zeros.
  Task<Result<Buffer>> read_piece(StripedVolume::Piece piece, RequestOptions options, LocationCache* locations);
  Task<Result<std::vector<KindExtent>>> describe_range(uint64_t offset, uint64_t length, LocationLister list_locations);

  std::shared_ptr<StripedVolume> volume_;
  PoolSession& pool_ = volume_->get_pool();
  uint64_t snapshot_id_;
  const encryption::BlockCipher* cipher_ = nullptr;
  std::vector<SnapshotName> earlier_snapshots_;
  std::map<uint64_t, uint64_t> sizes_;            // In bytes, by snapshot_id. Of this snapshot and the earlier ones.
  std::map<uint32_t, KnownControlPtr> controls_;  // By shard index.
  LocationCache clone_locations_;                 // A backup reads each block once, and so does not use it.
};

}  // namespace fedpool::client
