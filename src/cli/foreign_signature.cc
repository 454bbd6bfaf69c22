#include "cli/foreign_signature.h"

#include <blkid.h>
#include <fmt/core.h>

#include <memory>

namespace fedpool::cli {

Status check_no_foreign_signature(const std::string& path) {
  const std::unique_ptr<blkid_struct_probe, decltype(&blkid_free_probe)> probe(
      blkid_new_probe_from_filename(path.c_str()), blkid_free_probe);
  if (!probe) return absl::ErrnoToStatus(errno, "cannot open " + path + " to search it for foreign data");
  // A signature with a bad checksum, or a backup GPT without its primary, may belong to data that can be recovered.
  blkid_probe_set_superblocks_flags(probe.get(), BLKID_SUBLKS_TYPE | BLKID_SUBLKS_BADCSUM);
  blkid_probe_enable_partitions(probe.get(), 1);
  blkid_probe_set_partitions_flags(probe.get(), BLKID_PARTS_FORCE_GPT);

  const int result = blkid_do_probe(probe.get());
  if (result < 0) return absl::InternalError("cannot read " + path + " to search it for foreign data");
  if (result > 0) return absl::OkStatus();
  const char* type = "unknown";
  for (const char* name : {"PTTYPE", "TYPE"}) blkid_probe_lookup_value(probe.get(), name, &type, nullptr);
  return absl::FailedPreconditionError(fmt::format(
      "{} holds foreign data with a signature of type {}; `wipefs {}` lists all of them", path, type, path));
}

}  // namespace fedpool::cli
