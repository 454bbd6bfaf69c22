#include "replication/seal_space.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace fedpool::replication {
namespace {

// A further seal in a record needs no key, so the second allowance has room for this too.
constexpr uint64_t kLastWriterBytes = 32;

}  // namespace

SealSpace::SealSpace(store::MetadataStore& metadata, GrantId grant_id)
    : metadata_(metadata), key_prefix_(fmt::format("replication/seals/{:016x}/", to_number(grant_id))) {
  for (const VolumeId volume_id : list_volumes()) count_record(volume_id, load_record(volume_id));
  admitted_bytes_ = used_bytes_;
}

void SealSpace::set_allowance(uint64_t allowance_bytes) {
  allowance_bytes_ = allowance_bytes;
  update_reservation();
}

void SealSpace::release_reservation() {
  admitted_bytes_ = 0;
  set_allowance(0);
}

// The first record of a volume is part of the allowance. Only its next owner drops the seals of an idle volume, so they
// must not block the other volumes.
bool SealSpace::admit_write(VolumeId volume_id) {
  if (used_bytes_ <= get_write_limit_bytes() + kLastWriterBytes * record_bytes_.size()) return true;
  if (used_bytes_ - get_write_limit_bytes() > metadata_.get_metadata_free_bytes(store::MetadataUse::kGrowth)) {
    return !record_bytes_.contains(volume_id);
  }
  admitted_bytes_ = used_bytes_;
  update_reservation();
  return true;
}

std::optional<std::string> SealSpace::load_record(VolumeId volume_id) const {
  return metadata_.get_metadata(make_key(volume_id));
}

std::vector<VolumeId> SealSpace::list_volumes() const {
  std::vector<VolumeId> volume_ids;
  for (const auto& [key, value] : metadata_.list_metadata(key_prefix_)) {
    if (uint32_t number = 0; absl::SimpleAtoi(key.substr(key_prefix_.size()), &number))
      volume_ids.push_back(VolumeId{number});
  }
  return volume_ids;
}

bool SealSpace::has_space(VolumeId volume_id, const std::optional<std::string>& record) const {
  const uint64_t growth_bytes = compute_growth(volume_id, record);
  return growth_bytes <= metadata_.get_metadata_free_bytes(get_use(growth_bytes));
}

Task<Status> SealSpace::store_record(VolumeId volume_id, std::optional<std::string> record) {
  const store::MetadataUse use = get_use(compute_growth(volume_id, record));
  count_record(volume_id, record);
  if (load_record(volume_id) == record) co_return absl::OkStatus();
  std::vector<store::MetadataChange> changes = {{make_key(volume_id), std::move(record)}};
  Status status = co_await metadata_.commit_metadata_for(use, std::move(changes));
  count_record(volume_id, load_record(volume_id));
  co_return status;
}

std::string SealSpace::make_key(VolumeId volume_id) const { return key_prefix_ + std::to_string(to_number(volume_id)); }

uint64_t SealSpace::get_record_bytes(VolumeId volume_id, const std::optional<std::string>& record) const {
  return record ? store::get_metadata_entry_bytes(make_key(volume_id), *record) : 0;
}

uint64_t SealSpace::compute_growth(VolumeId volume_id, const std::optional<std::string>& record) const {
  const uint64_t new_bytes = get_record_bytes(volume_id, record);
  const auto counted = record_bytes_.find(volume_id);
  return new_bytes - std::min(new_bytes, counted == record_bytes_.end() ? 0 : counted->second);
}

store::MetadataUse SealSpace::get_use(uint64_t growth_bytes) const {
  return growth_bytes <= get_unused_bytes() ? store::MetadataUse::kEssential : store::MetadataUse::kOverflow;
}

uint64_t SealSpace::get_unused_bytes() const {
  const uint64_t reserved_bytes = get_write_limit_bytes() + allowance_bytes_;
  return reserved_bytes - std::min(reserved_bytes, used_bytes_);
}

void SealSpace::count_record(VolumeId volume_id, const std::optional<std::string>& record) {
  if (const auto node = record_bytes_.extract(volume_id)) used_bytes_ -= node.mapped();
  if (record) used_bytes_ += record_bytes_[volume_id] = get_record_bytes(volume_id, record);
  admitted_bytes_ = std::min(admitted_bytes_, used_bytes_);
  update_reservation();
}

void SealSpace::update_reservation() { metadata_.reserve_metadata(key_prefix_, get_unused_bytes()); }

}  // namespace fedpool::replication
