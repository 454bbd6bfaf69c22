#include "store/index/block_references.h"

namespace fedpool::store {

void BlockReferences::share_run(BlockRun run) {
  for (BlockAddress address = run.address; address < run.get_end(); ++address) ++shared_blocks_[address];
}

void BlockReferences::free_run(BlockRun run, std::vector<BlockRun>& freed_runs) {
  for (auto shared = shared_blocks_.lower_bound(run.address);
       shared != shared_blocks_.end() && shared->first < run.get_end();) {
    free_unshared_run(run.remove_prefix(shared->first - run.address), freed_runs);
    run.remove_prefix(1);
    shared = --shared->second == 0 ? shared_blocks_.erase(shared) : std::next(shared);
  }
  free_unshared_run(run, freed_runs);
}

void BlockReferences::free_unshared_run(BlockRun run, std::vector<BlockRun>& freed_runs) {
  if (run.block_count == 0) return;
  has_conflict_ |= !used_blocks_.set_blocks(run, /*is_used=*/false);
  freed_runs.push_back(run);
}

}  // namespace fedpool::store
