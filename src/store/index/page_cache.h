#pragma once

#include <memory>

#include "base/intrusive_list.h"
#include "base/status.h"
#include "store/format/page_blocks.h"

namespace fedpool::store {

class PageCache;

// An ExtentPage on the device, which may also be in memory.
class IndexPage : public ListHook {
 public:
  IndexPage(PageCache& cache, PageLocation location, Version version_bound)
      : version_bound_(version_bound), cache_(cache), location_(std::move(location)) {}
  IndexPage(const IndexPage&) = delete;
  ~IndexPage() { drop_contents(); }

  // May evict other pages.
  void set_contents(ExtentPage contents);
  // Returns null if the page is not in memory. Counts as a use.
  const ExtentPage* find_contents() {
    is_recently_used_ = true;
    return contents_.get();
  }
  [[nodiscard]] bool is_loaded() const { return contents_ != nullptr; }
  [[nodiscard]] const PageLocation& get_location() const { return location_; }
  [[nodiscard]] Version get_version_bound() const { return version_bound_; }

 private:
  friend PageCache;
  friend class PageLoader;
  friend class PinnedPages;

  void drop_contents();

  std::unique_ptr<ExtentPage> contents_;
  Version version_bound_;
  uint32_t pin_count_ = 0;
  bool is_recently_used_ = false;
  bool is_loading_ = false;
  Status load_status_;  // Of the latest finished read.
  PageCache& cache_;
  PageLocation location_;
};

// Pages that are not evicted while this object exists.
class PinnedPages {
 public:
  PinnedPages() = default;
  PinnedPages(PinnedPages&& other) noexcept = default;
  PinnedPages& operator=(PinnedPages other) noexcept {
    pages_.swap(other.pages_);
    return *this;
  }
  ~PinnedPages() {
    for (const std::shared_ptr<IndexPage>& page : pages_) --page->pin_count_;
  }

  // Ignores a null `page`.
  void add_page(const std::shared_ptr<IndexPage>& page) {
    if (page) ++pages_.emplace_back(page)->pin_count_;
  }
  [[nodiscard]] bool empty() const { return pages_.empty(); }
  [[nodiscard]] auto begin() const { return pages_.begin(); }
  [[nodiscard]] auto end() const { return pages_.end(); }

 private:
  std::vector<std::shared_ptr<IndexPage>> pages_;
};

// Limits the memory of the loaded pages by the CLOCK algorithm. A page is evicted only when another one is loaded.
class PageCache {
 public:
  void set_capacity_bytes(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  // Whether another page fits without an eviction.
  [[nodiscard]] bool has_free_space() const { return used_bytes_ + 2 * ExtentPage::kMaxBytes <= capacity_bytes_; }

 private:
  friend IndexPage;

  void evict_pages();

  IntrusiveList<IndexPage> loaded_pages_;
  uint64_t used_bytes_ = 0;
  uint64_t capacity_bytes_ = 0;
};

}  // namespace fedpool::store
