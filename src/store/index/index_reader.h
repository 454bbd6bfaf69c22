#pragma once

#include "store/index/page_loader.h"

namespace fedpool::store {

// Answers the queries of BlockStore that need index pages but no data.
class IndexReader {
 public:
  IndexReader(Scheduler& scheduler, const BlockIndex& index, PageLoader& loader)
      : scheduler_(scheduler), index_(index), loader_(loader) {}

  Task<Result<ExtentList>> read_extents(ObjectId object_id, BlockRange blocks, VersionRange versions, size_t max_count);
  Task<Result<ExtentList>> read_prior_extents(ObjectRange range, WriteFilter filter);
  Task<Result<Extent>> read_first_prior_extent(ObjectRange range, WriteFilter filter);
  Task<Result<ExtentSummary>> read_summary(ObjectId object_id, BlockRange blocks);

 private:
  Scheduler& scheduler_;
  const BlockIndex& index_;
  PageLoader& loader_;
};

// Joins `stored` with the last of `extents` if possible. Returns false, and changes nothing, if `extents` would exceed
// `max_count`.
bool append_extent(const StoredExtent& stored, size_t max_count, ExtentList& extents);

}  // namespace fedpool::store
