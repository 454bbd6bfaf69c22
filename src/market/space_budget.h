#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>

#include "store/block_store.h"
#include "store/metadata_store.h"

namespace fedpool::market {

// Why a standby gets a write. The value is the part of the standby space, in eighths, up to which it is admitted.
enum class StandbyUse : uint8_t {
  kHedge = 4,     // The replicas are only late.
  kFailover = 7,  // A replica is unreachable.
  kVote = 8,      // The same for a voting standby, which its shard needs for every write until the repair ends.
};

// The space that all standbys of one server share.
struct StandbySpace {
  uint64_t limit_bytes = 0;
  uint64_t standby_bytes = 0;  // Of each standby its data, or its index charge if that is more.
  // The undo space that grants need beyond their allowances. It is not part of limit_bytes.
  uint64_t shared_undo_bytes = 0;
  // Whether the store is about to refuse the writes of replicas, because standbys of release 0.4.1 took their space.
  bool blocks_granted_writes = false;

  // Whether silent replicas should be replaced without a grace period.
  [[nodiscard]] bool is_nearly_full() const { return 5 * standby_bytes >= 3 * limit_bytes; }
  // Whether a standby should free its data now, even if that takes a new config.
  [[nodiscard]] bool needs_hand_off() const { return 4 * standby_bytes >= limit_bytes; }
};

// Admits each write of a server to the space of its grant. A store's blocks are divided into:
//   - the capacity of each replica grant, and its kUndoAllowance. Only that grant uses them, also while they are empty;
//   - the ungranted rest, for standby data and further retained blocks. The ledger grants none of it that is in use.
// Invariant: after a tenant's write, there is room to store all uncommitted writes again; see store::WritePriority.
class SpaceBudget {
  struct Grant;

 public:
  // Holds the space of one write until it is destroyed. Keep it until the store has completed the write.
  class Reservation {
   public:
    Reservation() = default;
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation();

   private:
    friend SpaceBudget;

    std::shared_ptr<Grant> grant_;
    store::GrantUsage usage_;
  };

  SpaceBudget(store::BlockStore& store, store::MetadataStore& metadata) : store_(store), metadata_(metadata) {}

  // Adds or resizes a grant. `capacity_bytes` is 0 for a standby.
  void set_grant(GrantId grant_id, uint64_t capacity_bytes);
  // Call once the grant's blocks are deleted.
  void remove_grant(GrantId grant_id) { grants_.erase(grant_id); }

  // Fills the empty `reservation` and returns true if `write` fits even as new data, which takes no index lookup.
  bool try_reserve_space(const store::BlockWrite& write, Reservation& reservation);
  // Fills the empty `reservation`, or fails with kResourceExhausted. Before it fails, it frees what write.watermark
  // releases. Suspends only if the write exceeds its grant's own space. `use` matters only for a standby.
  Task<Status> reserve_space(const store::BlockWrite& write, Reservation& reservation,
                             StandbyUse use = StandbyUse::kVote);
  [[nodiscard]] StandbySpace get_standby_space() const;

 private:
  struct Grant {
    uint64_t own_bytes = 0;  // The capacity and the allowance; 0 for a standby.
    store::GrantUsage reserved;
  };
  struct Totals {
    uint64_t ungranted_bytes = 0;
    uint64_t standby_bytes = 0;
    uint64_t shared_undo_bytes = 0;
  };

  // Includes the reservations.
  [[nodiscard]] store::GrantUsage get_usage(GrantId grant_id, const Grant& grant) const;
  [[nodiscard]] bool fits_standby_space(StandbyUse use) const;
  [[nodiscard]] Totals compute_totals(store::WritePriority priority) const;
  // Whether the undo space that all grants need beyond their own is available.
  [[nodiscard]] bool fits_shared_space(store::WritePriority priority);
  [[nodiscard]] bool fits_grant(const store::BlockWrite& write, const Grant& grant) const;
  // Fills `reservation` with `growth` if `fits` is true once the grant's usage includes that.
  bool try_reserve_growth(const std::shared_ptr<Grant>& grant, const store::GrantUsage& growth,
                          Reservation& reservation, absl::FunctionRef<bool()> fits);
  void consume_spare_bytes(uint64_t write_bytes);
  // Whether a write of zeros may add extents beyond one for each block of data that it replaces.
  Task<bool> may_add_extents(const store::BlockWrite& write);
  // Returns what `write` adds to its grant's usage at most, given the stored extents.
  Task<store::GrantUsage> compute_growth(const store::BlockWrite& write);

  store::BlockStore& store_;
  store::MetadataStore& metadata_;
  std::map<GrantId, std::shared_ptr<Grant>> grants_;
  // A lower bound of the shared space that is free at any priority. It spares most writes the sum over all grants.
  uint64_t spare_bytes_ = 0;
};

}  // namespace fedpool::market
