#pragma once

#include <map>

#include "pool/pool.pb.h"
#include "pool/state/slo_history.h"

namespace fedpool::pool {

// Divides the gateways' reports into the windows of pool/slo.proto. Performs no I/O. Times are since the Unix epoch.
class SloRecorder {
 public:
  // `recorded` is the committed history. Traffic from before its end counts for the first window after it.
  explicit SloRecorder(const proto::SloHistory& recorded);

  // The report's interval ended at `end_time`. `causes` applies if one of its windows is missed.
  // `late` replaces its late_requests.
  void add_report(const proto::ReportTrafficRequest& report, Duration end_time, uint32_t causes,
                  const proto::LateRequests& late = {});
  // Makes each window between the two times a missed one.
  void add_gateway_outage(Duration start_time, Duration end_time);
  // Returns the windows that ended by `time`, with the requests of the reports that ended in them.
  proto::SloHistory take_windows(Duration time);

 private:
  struct Window {
    double request_count = 0;  // Within the budget.
    double late_count = 0;
    bool has_error = false;
    uint32_t causes = 0;
    proto::SloTotals totals;
    proto::LateRequests late_requests;
  };

  std::map<int64_t, Window> windows_;  // By start time / kSloWindow.
  int64_t first_open_index_;
  int64_t first_own_index_;  // Earlier managers have recorded the windows before it.
};

}  // namespace fedpool::pool
