#pragma once

#include <bitset>
#include <map>
#include <optional>

#include "pool/pool.pb.h"
#include "rpc/endpoint.h"

namespace fedpool::pool {

inline constexpr Duration kAttachmentReportInterval = 5s;
// How many reports a gateway keeps for a manager that it cannot reach.
inline constexpr size_t kMaxUndeliveredReportCount = 1024;

// The gateways that report to one manager, and their attachments. Performs no I/O.
class GatewayTable {
 public:
  // Covers the restart of a gateway, whose clients then reconnect.
  static constexpr Duration kAttachmentLifetime = 30s;

  struct Stall {
    std::string gateway_name;
    Duration duration{};
  };

  // Returns `report` and its undelivered reports, without those that have arrived before.
  std::vector<const proto::ReportTrafficRequest*> add_report(TimePoint now, const proto::ReportTrafficRequest& report,
                                                             const rpc::LinkPtr& link);
  // Returns one entry per gateway: for one volume, or for all together.
  [[nodiscard]] std::vector<proto::Attachment> list_attachments(TimePoint now, std::optional<VolumeId> volume_id) const;
  // Returns the gateways that fell silent under load, without closing their links.
  [[nodiscard]] std::vector<Stall> list_stalls(TimePoint now) const;

 private:
  struct Session {
    std::string gateway_name;
    Address address;
    std::weak_ptr<rpc::Link> link;
    TimePoint report_time;
    bool has_requests = false;
    std::map<VolumeId, uint32_t> connection_counts;
    uint64_t sequence = 0;
    std::bitset<2 * kMaxUndeliveredReportCount> received;  // Bit i is for the report sequence - i.

    // Returns whether the report is new.
    bool mark_received(uint64_t report_sequence);
  };

  std::map<uint64_t, Session> sessions_;
};

}  // namespace fedpool::pool
