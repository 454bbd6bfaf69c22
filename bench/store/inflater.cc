#include <CLI/CLI.hpp>
#include <filesystem>

#include "runtime/linux_runtime.h"
#include "store/state_recovery.h"
#include "synthetic_store.h"

namespace fedpool::store {
namespace {

constexpr uint64_t kMarkerBlocks = 13;

Task<Status> inflate_store(LinuxRuntime& runtime, std::string path, SyntheticLayout layout) {
  const Result<std::unique_ptr<Device>> device = runtime.open_device({.path = path});
  FEDPOOL_CO_RETURN_IF_ERROR(device.status());
  const Result<std::optional<Superblock>> existing = co_await read_superblock(**device);
  FEDPOOL_CO_RETURN_IF_ERROR(existing.status());
  if (!*existing) co_return absl::FailedPreconditionError(path + " has no store");
  Superblock superblock = **existing;
  const auto state =
      co_await recover_state(runtime, **device, /*log_device=*/nullptr, superblock, /*memory_limit_bytes=*/0);
  FEDPOOL_CO_RETURN_IF_ERROR(state.status());
  for (const auto& [object_id, object] : (*state)->index.get_objects()) {
    const ExtentSummary& summary = object->leaves.get_summary();
    if (summary.data_block_count == kMarkerBlocks) layout.objects.push_back({object_id, summary.version_bound.epoch});
  }
  std::filesystem::resize_file(path, 0);
  std::filesystem::resize_file(path, superblock.device_bytes);
  co_return co_await write_synthetic_store(**device, superblock, std::move(layout), std::move((*state)->metadata));
}

}  // namespace
}  // namespace fedpool::store

int main(int argc, char** argv) {
  namespace store = fedpool::store;
  CLI::App app(
      "Rewrites the data file of a stopped test server. Each object with exactly 13 data blocks gets BLOCK_COUNT "
      "blocks of zeros. All other objects are DELETED. The metadata and the identity stay.");
  std::string path;
  store::SyntheticLayout layout;
  app.add_option("DEVICE", path)->required()->check(CLI::ExistingFile);
  app.add_option("BLOCK_COUNT", layout.object_blocks)
      ->required()
      ->check(CLI::Range(uint64_t{256}, fedpool::kAllBlocks.end));
  app.add_option("EXTENT_BLOCKS", layout.extent_blocks)->check(CLI::Range(uint64_t{1}, store::kMaxTransferBlocks));
  app.add_flag("--ascending", layout.has_ascending_addresses, "Do not scatter extents of one block");
  CLI11_PARSE(app, argc, argv);

  const auto runtime = fedpool::LinuxRuntime::create().value();
  const fedpool::Status status = runtime->run(store::inflate_store(*runtime, path, layout));
  if (!status.ok()) fmt::print(stderr, "{}\n", fedpool::get_message(status));
  return status.ok() ? 0 : 1;
}
