#include "pool/manager/gateway_table.h"

#include <ranges>

#include "pool/manager/traffic_monitor.h"

namespace fedpool::pool {
namespace {

// Several reports of a gateway under load.
constexpr Duration kMinStallDuration = 4s;

}  // namespace

bool GatewayTable::Session::mark_received(uint64_t report_sequence) {
  if (report_sequence > sequence) received <<= report_sequence - std::exchange(sequence, report_sequence);
  const uint64_t index = sequence - report_sequence;
  if (index >= received.size() || received[index]) return false;
  received.set(index);
  return true;
}

std::vector<const proto::ReportTrafficRequest*> GatewayTable::add_report(TimePoint now,
                                                                         const proto::ReportTrafficRequest& report,
                                                                         const rpc::LinkPtr& link) {
  if (report.sequence() == 0) return {&report};
  Session& session = sessions_[report.session_id()];
  if (report.sequence() > session.sequence) {
    session.gateway_name = link->get_peer_identity().name;
    session.address = link->get_peer_address();
    session.link = link;
    session.report_time = now;
    session.has_requests = has_requests(report);
    session.connection_counts.clear();
    for (const auto& [volume_id, count] : report.connection_counts())
      session.connection_counts[VolumeId{volume_id}] = count;
  }
  std::vector<const proto::ReportTrafficRequest*> new_reports;
  for (const proto::ReportTrafficRequest& earlier : report.undelivered_reports()) {
    if (session.mark_received(earlier.sequence())) new_reports.push_back(&earlier);
  }
  if (session.mark_received(report.sequence())) new_reports.push_back(&report);
  std::erase_if(sessions_, [&](const auto& entry) { return now > entry.second.report_time + kAttachmentLifetime; });
  return new_reports;
}

std::vector<proto::Attachment> GatewayTable::list_attachments(TimePoint now, std::optional<VolumeId> volume_id) const {
  std::map<std::string, proto::Attachment> attachments;
  for (const auto& [session_id, session] : sessions_) {
    if (now > session.report_time + kAttachmentLifetime) continue;
    for (const auto& [attached_id, count] : session.connection_counts) {
      if (volume_id && attached_id != *volume_id) continue;
      proto::Attachment& attachment = attachments[session.gateway_name];
      attachment.set_gateway_name(session.gateway_name);
      attachment.set_address(session.address);
      attachment.set_connection_count(attachment.connection_count() + count);
      attachment.set_report_age_ms((now - session.report_time) / 1ms);
    }
  }
  const auto values = std::views::values(attachments);
  return {values.begin(), values.end()};
}

std::vector<GatewayTable::Stall> GatewayTable::list_stalls(TimePoint now) const {
  std::vector<Stall> stalls;
  for (const auto& [session_id, session] : sessions_) {
    const Duration silence = now - session.report_time;
    if (!session.has_requests || silence < kMinStallDuration || silence > kAttachmentLifetime ||
        session.connection_counts.empty())
      continue;
    if (const rpc::LinkPtr link = session.link.lock(); link && !link->is_closed())
      stalls.push_back({session.gateway_name, silence});
  }
  return stalls;
}

}  // namespace fedpool::pool
