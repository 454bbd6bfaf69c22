#include "cli/foreign_signature.h"

#include <absl/strings/numbers.h>
#include <blkid.h>
#include <fmt/core.h>

#include <memory>

namespace fedpool::cli {
namespace {

// Returns the offset of the signature that `probe` has just found, or UINT64_MAX if it is unknown.
uint64_t get_signature_offset(blkid_probe probe) {
  const char* text = "";
  for (const char* name : {"SBMAGIC_OFFSET", "PTMAGIC_OFFSET"}) blkid_probe_lookup_value(probe, name, &text, nullptr);
  uint64_t offset = 0;
  return absl::SimpleAtoi(text, &offset) ? offset : UINT64_MAX;
}

}  // namespace

Status check_no_foreign_signature(const std::string& path, std::optional<uint64_t> end_offset) {
  const std::unique_ptr<blkid_struct_probe, decltype(&blkid_free_probe)> probe(
      blkid_new_probe_from_filename(path.c_str()), blkid_free_probe);
  if (!probe) return absl::ErrnoToStatus(errno, "cannot open " + path + " to search it for foreign data");
  // A signature with a bad checksum, or a backup GPT without its primary, may belong to data that can be recovered.
  blkid_probe_set_superblocks_flags(probe.get(), BLKID_SUBLKS_TYPE | BLKID_SUBLKS_BADCSUM | BLKID_SUBLKS_MAGIC);
  blkid_probe_enable_partitions(probe.get(), 1);
  blkid_probe_set_partitions_flags(probe.get(), BLKID_PARTS_FORCE_GPT | BLKID_PARTS_MAGIC);

  int result = blkid_do_probe(probe.get());
  while (result == 0 && end_offset && get_signature_offset(probe.get()) >= *end_offset)
    result = blkid_do_probe(probe.get());
  if (result < 0) return absl::InternalError("cannot read " + path + " to search it for foreign data");
  if (result > 0) return absl::OkStatus();
  const char* type = "unknown";
  for (const char* name : {"PTTYPE", "TYPE"}) blkid_probe_lookup_value(probe.get(), name, &type, nullptr);
  return absl::FailedPreconditionError(fmt::format(
      "{} holds foreign data with a signature of type {}; `wipefs {}` lists all of them", path, type, path));
}

}  // namespace fedpool::cli
