#pragma once

#include "base/task_scope.h"
#include "membership/fleet_view.h"
#include "runtime/condition.h"
#include "store/metadata_store.h"

namespace fedpool::membership {

// Saves the view after it changes, so that a restarted server knows its cluster and needs no join address.
class ViewStorage {
 public:
  ViewStorage(Runtime& runtime, store::MetadataStore& metadata, FleetView& view)
      : runtime_(runtime), metadata_(metadata), view_(view) {}

  // Merges the saved state into the view. Fails if it is malformed.
  Status load_view();
  void schedule_cluster_save() { schedule_save(cluster_); }
  void schedule_racks_save() { schedule_save(racks_); }
  // Sooner, because a restart at a new address may depend on the new address of a peer.
  void schedule_address_save() { schedule_save(addresses_); }
  Task<Status> wait_for_cluster_save();
  Task<Status> save_racks() { return commit_entry(racks_); }

 private:
  struct Entry {
    const char* key;
    Duration delay;  // From the last of a series of changes to its commit.
    bool is_dirty = false;
    TaskScope writer;
  };

  // After a restart of all servers, the gossip clock continues from the last save, and with it each maintenance window.
  void schedule_clock_save();
  void schedule_save(Entry& entry);
  Task<> save_entry(Entry& entry);
  Task<Status> commit_entry(const Entry& entry);
  Task<Status> commit_removed_servers();
  [[nodiscard]] std::string encode_entry(const Entry& entry) const;

  Runtime& runtime_;
  store::MetadataStore& metadata_;
  FleetView& view_;
  std::map<size_t, uint64_t> saved_bucket_checksums_;
  Condition saved_{runtime_};
  Entry cluster_{.key = "membership/cluster", .delay = 0s};
  Entry racks_{.key = "membership/racks", .delay = 1s};
  Entry addresses_{.key = racks_.key, .delay = 100ms};
  Timer clock_timer_{runtime_, [this] { schedule_cluster_save(); }};
};

}  // namespace fedpool::membership
