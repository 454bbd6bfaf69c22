#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <optional>
#include <set>

#include "base/throttle.h"
#include "membership/cluster_state.h"
#include "membership/fleet_size.h"
#include "membership/gossip_clock.h"
#include "membership/server_record.h"
#include "runtime/runtime.h"

namespace fedpool::membership {

struct Rack {
  static constexpr int kMaxMissedCheckCount = 3;

  [[nodiscard]] bool is_silent() const { return missed_check_count > kMaxMissedCheckCount; }
  // Whether `records` lacks servers that the summary counts.
  [[nodiscard]] bool is_sampled() const { return count_servers(summary) > records.size(); }
  // All three return nullptr if there is no such record.
  [[nodiscard]] const proto::ServerRecord* find_record(ServerId server_id) const;
  const proto::ServerRecord* draw_record(Random& random) const;
  const proto::ServerRecord* draw_live_record(Random& random, ServerId excluded_id = {}) const;

  boost::container::flat_map<ServerId, proto::ServerRecord> records;
  uint32_t name_checksum = 0;
  // The remaining fields are unused for the own rack.
  proto::RackSummary summary;
  uint64_t heartbeat_time = 0;  // The latest time at which a server of the rack is known to have run.
  int missed_check_count = 0;
  uint64_t resampled_server_count = 0;  // The size of the rack when resampling last started.
  int remaining_resample_count = 0;
};

// What one server knows of the fleet, and the rules that merge a peer's knowledge into it. Performs no I/O.
// Pointers and references to records are valid until the next change.
class FleetView {
 public:
  // The callbacks must not change the view.
  class Observer {
   public:
    virtual ~Observer() = default;
    // `is_urgent` is false if only the amounts of the offer changed.
    virtual void handle_record_change(const proto::ServerRecord& record, bool is_urgent) = 0;
    // A server of the own rack is suspected. `is_confirmed` means that a peer has already declared it down.
    virtual void handle_suspicion(const proto::ServerRecord& record, bool is_confirmed) = 0;
    // A server was added or has a new address.
    virtual void handle_topology_change(bool is_known_server) = 0;
    // `is_urgent` is false if only a minority of the directory's voters has changed, in a large fleet.
    virtual void handle_cluster_change(bool is_urgent) = 0;
  };

  // Whether records from the sender's rack may displace others from a full sample.
  enum class Rotation { kKeepSample, kRotateSample };

  using Racks = std::map<std::string, Rack, std::less<>>;

  static constexpr size_t kMaxRackCount = 1024;
  static constexpr size_t kMaxRackSize = 4096;

  FleetView(Runtime& runtime, Observer& observer, proto::ServerRecord own_record);

  [[nodiscard]] uint64_t get_time() const { return clock_.get_time(); }
  [[nodiscard]] const ClusterState& get_cluster() const { return cluster_; }
  [[nodiscard]] const proto::ServerRecord& get_own_record() const { return own_record_; }
  [[nodiscard]] ServerId get_own_id() const { return get_server_id(own_record_); }
  [[nodiscard]] const std::string& get_own_rack_name() const { return own_record_.server().rack(); }
  // Includes this server, unless it is removed and does not drain.
  [[nodiscard]] const Rack& get_own_rack() const { return own_rack_; }
  [[nodiscard]] uint64_t get_rack_checksum() const;
  // Includes the own rack.
  [[nodiscard]] const Racks& get_racks() const { return racks_; }
  [[nodiscard]] std::vector<const Rack*> list_other_live_racks() const;
  [[nodiscard]] const Rack* find_rack(std::string_view name) const;
  [[nodiscard]] const proto::ServerRecord* find_record(ServerId server_id) const;
  [[nodiscard]] proto::RackSummary get_own_summary() const;
  // Changes only in update_fleet_size().
  [[nodiscard]] FleetSize get_fleet_size() const { return fleet_size_; }
  [[nodiscard]] uint32_t get_periods_per_probe() const { return 1 + fleet_size_.scale_period(1s) / 4s; }
  // The number of records kept of each other rack.
  [[nodiscard]] size_t get_sample_limit() const;
  // The number of them that survive a restart.
  [[nodiscard]] size_t get_saved_sample_limit() const;

  void update_fleet_size();
  // Call every few seconds. Renews the record of this server if it is removed, and drops the expired ones of others.
  void review_removed_servers();
  void set_own_offer(const proto::ServerOffer& offer);
  // Records this server's own verdict on a server of its rack.
  void set_liveness(ServerId server_id, proto::ServerRecord::Liveness liveness);
  void merge_record(const proto::ServerRecord& record, Rotation rotation = Rotation::kKeepSample);
  void merge_cluster_record(const proto::ClusterRecord& record);
  void remove_server(ServerId server_id, RemovalState state);
  void raise_gateway_generation(const std::string& name, uint32_t generation);
  void merge_maintenance(const proto::MaintenanceWindow& window);
  [[nodiscard]] uint64_t get_maintenance_ms(const proto::ServerRef& server) const {
    return cluster_.get_maintenance().get_remaining_ms(server, get_time());
  }
  // See Membership::get_clone_address().
  [[nodiscard]] Address get_clone_address() const;
  // Fails and changes nothing if `state` is malformed or belongs to another cluster.
  Status merge_state(const proto::GossipState& state, Rotation rotation);
  // Counts a missed check for each rack whose heartbeat is older than `max_age`, and returns those not yet silent.
  std::vector<const Rack*> check_heartbeats(Duration max_age);

  // Returns up to `limit` racks to ask for a new sample. Without this, all samples of a rack that has grown quickly
  // consist of the same few first servers.
  std::vector<const Rack*> take_racks_to_resample(size_t limit);

  [[nodiscard]] proto::GossipState make_header() const;
  // Adds the summary and up to `sample_limit` records of each rack, and all records of `whole_rack`.
  void write_racks(proto::GossipState& state, size_t sample_limit, std::string_view whole_rack) const;

 private:
  // A removed server stays listed only while it runs, drains, and so renews its record. Its peers can then find it.
  [[nodiscard]] bool is_listable(const proto::ServerRecord& record) const;
  [[nodiscard]] bool is_full(const Rack& rack) const;
  Rack* find_or_add_rack(const std::string& name);
  void reissue_own_record(uint64_t superseded_version, bool is_urgent);
  void refute_record(const proto::ServerRecord& record);
  void merge_accusation(const proto::ServerRecord& known, proto::ServerRecord accusation);
  void add_record(Rack& rack, const proto::ServerRecord& record, Rotation rotation);
  void store_record(Rack& rack, const proto::ServerRecord& record);
  void erase_record(ServerId server_id);
  bool evict_record(Rack& rack);
  void merge_summary(const proto::RackSummary& summary);
  void merge_heartbeats(const proto::GossipState& state);

  Runtime& runtime_;
  Observer& observer_;
  GossipClock clock_;
  ClusterState cluster_;
  proto::ServerRecord own_record_;
  Racks racks_;
  Rack& own_rack_;
  FleetSize fleet_size_;
  Throttle clone_refutations_{10s};
  proto::ServerRecord clone_record_;       // The last refuted record of this identity at another address.
  uint64_t clone_refutation_version_ = 0;  // Only a running process issues a version above it.
  TimePoint clone_activity_time_ = TimePoint::min();
  // Caches, reset by each change of the own rack.
  mutable std::optional<proto::RackSummary> own_summary_;
  mutable std::optional<uint64_t> rack_checksum_;
};

RecordPointers list_records(const Rack& rack);

}  // namespace fedpool::membership
