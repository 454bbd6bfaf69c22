#include "store/index/page_loader.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "store/device_io.h"
#include "store/recovery_device.h"

namespace fedpool::store {

PageLoader::PageLoader(Scheduler& scheduler, Device& device, const Geometry& geometry, const BlockIndex& index,
                       BlockReclaimer& reclaimer, std::function<void(const Status&)> handle_result)
    : scheduler_(scheduler),
      device_(device),
      geometry_(geometry),
      index_(index),
      reclaimer_(reclaimer),
      handle_result_(std::move(handle_result)),
      load_finished_(scheduler) {}

void PageLoader::start_loads(const PinnedPages& pages) {
  for (const std::shared_ptr<IndexPage>& page : pages) {
    if (!page->is_loaded() && !std::exchange(page->is_loading_, true)) tasks_.spawn(run_load(page));
  }
}

std::optional<Status> PageLoader::get_load_status(const PinnedPages& pages) {
  Status status;
  for (const std::shared_ptr<IndexPage>& page : pages) {
    if (page->is_loading_) return std::nullopt;
    status.Update(page->load_status_);
  }
  return status;
}

Task<Status> PageLoader::load_pages(const PinnedPages& pages) {
  start_loads(pages);
  while (true) {
    if (std::optional<Status> status = get_load_status(pages)) co_return *std::move(status);
    co_await load_finished_.wait();
  }
}

Task<Status> PageLoader::load_range(ObjectRange range) {
  // A flush may replace a page during its read.
  while (!index_.is_loaded(range)) {
    const PinnedPages pages = index_.pin_pages(range);
    FEDPOOL_CO_RETURN_IF_ERROR(co_await load_pages(pages));
  }
  co_return absl::OkStatus();
}

Task<Status> PageLoader::load_prior_range(ObjectRange range) {
  while (true) {
    PinnedPages pages;
    index_.pin_prior_pages(range, pages);
    if (std::ranges::all_of(pages, &IndexPage::is_loaded)) co_return absl::OkStatus();
    FEDPOOL_CO_RETURN_IF_ERROR(co_await load_pages(pages));
  }
}

Task<> PageLoader::run_load(std::shared_ptr<IndexPage> page) {
  FEDPOOL_COVER("store.page_loaded");
  Result<ExtentPage> contents = co_await read_page(*page);
  page->is_loading_ = false;
  if (contents.ok() && !page->load_status_.ok()) outage_timer_ = {};
  page->load_status_ = contents.status();
  if (contents.ok()) page->set_contents(*std::move(contents));
  load_finished_.notify_all();
  // Without the page's versions, no shard that has a member here could synchronize while this server runs.
  const bool has_device_failed = !page->load_status_.ok() && outage_timer_.record_failure(scheduler_.get_time());
  handle_result_(has_device_failed ? page->load_status_ : absl::OkStatus());
}

Task<Status> PageLoader::scrub_page(std::shared_ptr<IndexPage> page) { co_return (co_await read_page(*page)).status(); }

Task<Result<ExtentPage>> PageLoader::read_page(IndexPage& page) {
  const PageLocation& location = page.get_location();
  const BlockReclaimer::ReadGuard guard(reclaimer_);
  RecoveryDevice device(device_);
  Result<Buffer> blocks = co_await read_joined_runs(scheduler_, device, location.runs);
  FEDPOOL_CO_RETURN_IF_ERROR(blocks.status());
  if (!are_page_blocks_intact(*blocks, location)) FEDPOOL_CO_RETURN_IF_ERROR(co_await repair_page(page, *blocks));
  std::optional<ExtentPage> contents = ExtentPage::decode(
      ByteSpan(*blocks).subspan(location.shared_offset, location.get_page_bytes()), geometry_.get_block_region());
  if (!contents) co_return report_lost_page(location);
  co_return *std::move(contents);
}

Task<Status> PageLoader::repair_page(IndexPage& page, Buffer& blocks) {
  PageLocation location = page.get_location();
  if (page.is_loaded() && !location.is_shared()) {
    blocks = encode_page_blocks(page.find_contents()->get_bytes(), location);
  } else {
    repair_page_blocks(blocks, location);
  }
  if (!are_page_blocks_intact(blocks, page.get_location())) co_return report_lost_page(location);
  FEDPOOL_COVER("store.page_repaired");
  log_warning("restored the index page at block_address={}", location.runs.front().address);
  // The intact sectors get the same contents again, so a torn write cannot harm them.
  std::vector<DeviceWrite> writes;
  append_writes(location.runs, blocks, writes);
  Status status;
  for (const DeviceWrite& write : writes) status.Update(co_await write_durably(device_, write.address, write.data));
  handle_result_(status);
  co_return status;
}

Status PageLoader::report_lost_page(const PageLocation& location) {
  Status status = absl::DataLossError(
      fmt::format("the index page at block_address={} is corrupt; erase the device, and its pools restore the data",
                  location.runs.front().address));
  handle_result_(status);
  return status;
}

}  // namespace fedpool::store
