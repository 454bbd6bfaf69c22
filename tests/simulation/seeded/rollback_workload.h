#pragma once

#include "simulation/seeded/checked_volume.h"

namespace fedpool::simulation {

// An operator who rolls one volume back to its snapshots, while tenants that no manager knows of keep using it.
// Checks that each rollback acts as one write of the whole volume, at the instant at which its end is committed, and
// that the newer snapshots do not change.
class RollbackWorkload {
 public:
  static constexpr const char* kVolumeName = "restored";

  // The volume must exist.
  RollbackWorkload(RunContext& context, PoolId pool_id);

  // The tenants run in gateway.get_tasks().
  void start_tenants(SimulatedGateway& gateway);
  void stop_operator() { operator_.cancel_all(); }
  // Requires a healthy pool. Awaits the last rollback, checks the history, and deletes the snapshots.
  void check_final_contents();

 private:
  struct Image {
    ExportName name;
    TimePoint start_time;
    TimePoint end_time;
    std::vector<uint64_t> values;  // By sector. Empty until it has been read.
  };

  Task<> run_operator();
  Task<> create_snapshot(admin::AdminClient& admin);
  Task<> run_tenant(SimulatedGateway& gateway);
  Task<> run_reader(SimulatedGateway& gateway);
  Task<Status> read_image(SimulatedGateway& gateway, Image& image);
  Task<> record_rollbacks();
  TenantRequest draw_request();
  [[nodiscard]] const proto::VolumeLayout& get_layout() const;
  [[nodiscard]] bool has_snapshot(const Image& image) const;

  RunContext& context_;
  Random& random_ = context_.random;
  PoolId pool_id_;
  std::string pool_name_ = context_.pools.at(pool_id_).name;
  CheckedVolume volume_{context_, pool_id_, kVolumeName};
  std::deque<Image> images_;
  size_t snapshot_count_ = 0;
  size_t remaining_request_count_ = 400;
  Condition burst_started_{context_.simulation};
  TaskScope recorder_;
  TaskScope operator_;
};

}  // namespace fedpool::simulation
