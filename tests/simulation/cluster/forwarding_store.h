#pragma once

#include "store/block_store.h"

namespace fedpool::simulation {

// A base for stores that observe or delay some operations of `store`.
class ForwardingStore : public store::BlockStore {
 public:
  using ObjectId = store::ObjectId;

  explicit ForwardingStore(store::BlockStore& store) : store_(store) {}

  Task<Status> write_blocks(store::BlockWrite write) override { return store_.write_blocks(std::move(write)); }
  Task<Result<store::BlockData>> read_blocks(ObjectId object_id, BlockRange blocks) override {
    return store_.read_blocks(object_id, blocks);
  }
  Task<Result<store::BlockData>> read_prior_blocks(ObjectId object_id, BlockRange blocks,
                                                   store::WriteFilter filter) override {
    return store_.read_prior_blocks(object_id, blocks, std::move(filter));
  }
  Task<Status> discard_blocks(ObjectId object_id, Version through) override {
    return store_.discard_blocks(object_id, through);
  }
  Task<Result<ExtentList>> read_extents(ObjectId object_id, BlockRange blocks, VersionRange versions,
                                        size_t max_count) override {
    return store_.read_extents(object_id, blocks, versions, max_count);
  }
  Task<Result<ExtentList>> read_prior_extents(ObjectId object_id, BlockRange blocks,
                                              store::WriteFilter filter) override {
    return store_.read_prior_extents(object_id, blocks, std::move(filter));
  }
  Task<Result<Extent>> read_first_prior_extent(ObjectId object_id, BlockRange blocks,
                                               store::WriteFilter filter) override {
    return store_.read_first_prior_extent(object_id, blocks, std::move(filter));
  }
  std::vector<VersionedRange> list_reversible_writes(ObjectId object_id) const override {
    return store_.list_reversible_writes(object_id);
  }
  void expedite_writes() override { store_.expedite_writes(); }
  bool release_versions(ObjectId object_id, VersionRange versions) override {
    return store_.release_versions(object_id, versions);
  }
  Task<Result<uint64_t>> read_digest(ObjectId object_id, BlockRange blocks) override {
    return store_.read_digest(object_id, blocks);
  }
  Task<Result<uint64_t>> count_index_charge(ObjectId object_id, BlockRange blocks) override {
    return store_.count_index_charge(object_id, blocks);
  }
  Task<Result<uint64_t>> count_data_bytes(ObjectId object_id, BlockRange blocks) override {
    return store_.count_data_bytes(object_id, blocks);
  }
  store::ObjectSummary get_summary(ObjectId object_id) const override { return store_.get_summary(object_id); }
  Version get_watermark(ObjectId object_id) const override { return store_.get_watermark(object_id); }
  std::vector<GrantId> list_grants() const override { return store_.list_grants(); }
  std::vector<VolumeId> list_volumes(GrantId grant_id) const override { return store_.list_volumes(grant_id); }
  uint64_t get_capacity_bytes() const override { return store_.get_capacity_bytes(); }
  uint64_t get_used_bytes() const override { return store_.get_used_bytes(); }
  store::GrantUsage get_usage(GrantId grant_id) const override { return store_.get_usage(grant_id); }
  uint64_t get_index_charge(GrantId grant_id) const override { return store_.get_index_charge(grant_id); }

 protected:
  store::BlockStore& store_;
};

}  // namespace fedpool::simulation
