#include "store/index/page_cache.h"

namespace fedpool::store {
namespace {

// Both bound the work for one loaded page.
constexpr int kMaxSecondChances = 16;
constexpr int kMaxExaminedPages = 64;

uint64_t get_memory_bytes(const ExtentPage& page) {
  constexpr uint64_t kAllocationOverheadBytes = 48;
  return page.get_bytes().size() + sizeof(page) + kAllocationOverheadBytes;
}

}  // namespace

void IndexPage::set_contents(ExtentPage contents) {
  cache_.used_bytes_ += get_memory_bytes(contents);
  cache_.evict_pages();
  contents_ = std::make_unique<ExtentPage>(std::move(contents));
  cache_.loaded_pages_.push_back(*this);
}

void IndexPage::drop_contents() {
  if (!contents_) return;
  cache_.used_bytes_ -= get_memory_bytes(*contents_);
  contents_.reset();
  unlink();
}

void PageCache::evict_pages() {
  for (int count = 0; count < kMaxExaminedPages && used_bytes_ > capacity_bytes_ && !loaded_pages_.empty(); ++count) {
    IndexPage& page = loaded_pages_.front();
    if (page.pin_count_ > 0 || (std::exchange(page.is_recently_used_, false) && count < kMaxSecondChances)) {
      page.unlink();
      loaded_pages_.push_back(page);
    } else {
      page.drop_contents();
    }
  }
}

}  // namespace fedpool::store
