#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <set>

#include "pool/pool.pb.h"
#include "pool/state/writer_commands.h"
#include "rpc/endpoint.h"

namespace fedpool::pool {

inline constexpr Duration kAttachmentReportInterval = 5s;
// How many reports a gateway keeps for a manager that it cannot reach. It merges further ones.
inline constexpr size_t kMaxUndeliveredReportCount = 1024;

proto::GatewaySession make_gateway_session(const proto::ReportTrafficRequest& report, const rpc::Link& link);

// The gateways that report to one manager, and their attachments. Performs no I/O.
class GatewayTable {
 public:
  // Covers the restart of a gateway, whose clients then reconnect.
  static constexpr Duration kAttachmentLifetime = 30s;

  struct Stall {
    std::string gateway_name;
    Duration duration{};
  };

  using SessionList = google::protobuf::RepeatedPtrField<proto::GatewaySession>;

  // The `committed` sessions count as reported at `now`.
  GatewayTable(TimePoint now, const SessionList& committed);

  // `link` is null for a relayed report. Returns whether the session's set of attached volumes has changed.
  bool update_attachments(TimePoint now, const proto::GatewaySession& session, const rpc::LinkPtr& link = nullptr);
  // Call update_attachments() first.
  void record_client_events(const proto::ReportTrafficRequest& report);
  // From record_client_events() and expire_sessions(). The caller removes those that the pool's state has.
  Interruptions& get_interruptions() { return interruptions_; }
  // Forgets the attachments of each gateway that has had neither a report nor an open link for kAttachmentLifetime, and
  // counts them as interruptions. Call it every second while has_attachments().
  void expire_sessions(TimePoint now);
  // Call before expire_sessions(). Gives the expired attachments another lifetime if `may_be_serving` returns true.
  void extend_attachments(TimePoint now, absl::FunctionRef<bool()> may_be_serving);
  // Adds a session that stands for the gateways which could not report their attachments. It is committed and expires
  // like the others, but is not listed.
  void assume_unknown_attachments(TimePoint now);
  [[nodiscard]] bool has_unknown_attachments() const;
  [[nodiscard]] bool has_attachments() const;
  // Returns sessions whose volumes differ from the `committed` ones, as many as fit in a small command.
  [[nodiscard]] SessionList list_changes(const SessionList& committed) const;

  // Returns `report` and its undelivered reports, without those that have arrived before.
  // Call update_attachments() first.
  std::vector<const proto::ReportTrafficRequest*> add_report(const proto::ReportTrafficRequest& report);
  // Returns one entry per gateway: for one volume, or for all together.
  [[nodiscard]] std::vector<proto::Attachment> list_attachments(TimePoint now, std::optional<VolumeId> volume_id) const;
  // Returns the gateways that fell silent under load, without closing their links.
  [[nodiscard]] std::vector<Stall> list_stalls(TimePoint now) const;
  // Returns the start and the end of each further period in which a gateway that stopped under load has no successor
  // for any of its volumes.
  std::vector<std::pair<TimePoint, TimePoint>> take_outages(TimePoint now);

 private:
  struct Session {
    proto::GatewaySession attachments;
    // Held while there are attachments. A paused gateway keeps it open, and a dead one does not.
    rpc::LinkPtr link;
    TimePoint report_time;
    // When another session first reported one of its volumes after report_time.
    TimePoint replacement_time = TimePoint::max();
    TimePoint outage_end_time = TimePoint::min();  // Of the last result of take_outages().
    TimePoint expiry_time;
    // Another session of this gateway's name has had a writer of these since report_time.
    std::set<uint32_t> resumed_volume_ids;
    bool has_requests = false;
    uint64_t sequence = 0;
    std::map<uint64_t, uint64_t> gaps;  // The first sequence of each range that is missing, by its last one.

    // Returns whether the report is new.
    bool mark_received(uint64_t report_sequence);
  };

  std::map<uint64_t, Session> sessions_;
  Interruptions interruptions_;
};

}  // namespace fedpool::pool
