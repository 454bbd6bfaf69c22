#pragma once

#include <array>
#include <optional>

#include "base/ids.h"
#include "pool/slo.pb.h"
#include "replication/wire.h"
#include "runtime/scheduler.h"

namespace fedpool::traffic {

// Where a tenant request spends its time. docs/monitoring.md defines the stages.
enum class Stage : uint8_t { kGateway, kBudget, kFailover, kLink, kServerQueue, kStore, kDevice };
inline constexpr auto kStageNames =
    std::to_array<const char*>({"gateway", "budget", "failover", "link", "server_queue", "store", "device"});

struct StageTimes : std::array<Duration, kStageNames.size()> {
  Duration& get_time(Stage stage) { return (*this)[static_cast<size_t>(stage)]; }
  [[nodiscard]] Duration get_time(Stage stage) const { return (*this)[static_cast<size_t>(stage)]; }
};

// The critical path of a request.
struct RequestPath {
  StageTimes times{};
  // Both are 0 if unknown. They are recorded only for slow operations.
  ServerId replying_server{};  // Its reply completed the quorum.
  ServerId late_server{};      // The request stopped waiting for it.

  // Sets the time of kGateway to what the other stages leave of `latency`.
  void set_latency(Duration latency);
  // Returns the cause with the most time.
  [[nodiscard]] proto::LateCause find_late_cause() const;
  // Returns 0 if the cause has no known server.
  [[nodiscard]] ServerId get_server(proto::LateCause cause) const;
};

// Divides the time of one piece of a request among the stages. No instant counts twice, even if quorum operations nest
// or run concurrently.
class RequestTrace {
 public:
  struct Reply {
    size_t member_index = 0;
    TimePoint send_time;  // Of the request.
    replication::ServiceTimes service_times;
  };

  explicit RequestTrace(const Scheduler& scheduler) : scheduler_(scheduler), accounted_time_(scheduler.get_time()) {}

  // Gives the time since the previous stage to `stage`.
  void finish_stage(Stage stage);
  // Of a successful request of the running operation.
  void record_reply(const Reply& reply) { reply_ = reply; }
  // A timer of the running operation has not run yet. The time since its `deadline` is a stall of the gateway.
  void record_due_timer(TimePoint deadline);
  // Ends a quorum operation. Without a reply, all its time counts as kFailover. Returns the replying member.
  std::optional<size_t> finish_operation();
  // The running operation will not end with the latest reply.
  void discard_reply() { reply_.reset(); }
  RequestPath& get_path() { return path_; }

 private:
  const Scheduler& scheduler_;
  TimePoint accounted_time_;
  Duration stall_{};  // Of the running operation.
  TimePoint stall_end_time_;
  std::optional<Reply> reply_;
  RequestPath path_;
};

// Counts its lifetime as `stage`. `trace` may be null.
class StageScope {
 public:
  StageScope(RequestTrace* trace, Stage stage) : trace_(trace), stage_(stage) {
    if (trace_ != nullptr) trace_->finish_stage(Stage::kGateway);
  }
  StageScope(const StageScope&) = delete;
  StageScope& operator=(const StageScope&) = delete;
  ~StageScope() {
    if (trace_ != nullptr) trace_->finish_stage(stage_);
  }

 private:
  RequestTrace* trace_;
  Stage stage_;
};

}  // namespace fedpool::traffic
