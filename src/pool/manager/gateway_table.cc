#include "pool/manager/gateway_table.h"

#include <algorithm>
#include <ranges>

#include "pool/manager/traffic_monitor.h"

namespace fedpool::pool {
namespace {

// Several reports of a gateway under load.
constexpr Duration kMinStallDuration = 4s;
constexpr size_t kMaxChangeBytes = 2 * kKiB;
constexpr uint32_t kAnyVolumeId = 0;
constexpr uint64_t kUnknownSessionId = UINT64_MAX;

bool has_same_volumes(const proto::GatewaySession& first, const proto::GatewaySession& second) {
  return first.connection_counts().size() == second.connection_counts().size() &&
         std::all_of(first.connection_counts().begin(), first.connection_counts().end(),
                     [&](const auto& entry) { return second.connection_counts().contains(entry.first); });
}

}  // namespace

proto::GatewaySession make_gateway_session(const proto::ReportTrafficRequest& report, const rpc::Link& link) {
  proto::GatewaySession session;
  session.set_session_id(report.session_id());
  session.set_sequence(report.sequence());
  *session.mutable_connection_counts() = report.connection_counts();
  session.set_gateway_name(link.get_peer_identity().name);
  session.set_address(link.get_peer_address());
  return session;
}

GatewayTable::GatewayTable(TimePoint now, const SessionList& committed) {
  for (const proto::GatewaySession& session : committed) update_attachments(now, session);
}

bool GatewayTable::update_attachments(TimePoint now, const proto::GatewaySession& session, const rpc::LinkPtr& link) {
  Session& known = sessions_[session.session_id()];
  // A report may arrive both through a relay and directly.
  if (session.sequence() < known.attachments.sequence()) return false;
  const bool is_changed = !has_same_volumes(session, known.attachments);
  if (link || session.sequence() > known.attachments.sequence()) {
    known.link = session.connection_counts().empty() ? nullptr : link;
  }
  known.attachments = session;
  known.report_time = now;
  known.resumed_volume_ids.clear();
  const auto is_shared = [&](const auto& entry) { return session.connection_counts().contains(entry.first); };
  for (auto& [other_id, other] : sessions_) {
    const auto& counts = other.attachments.connection_counts();
    if (other.replacement_time > now && std::any_of(counts.begin(), counts.end(), is_shared))
      other.replacement_time = now;
  }
  known.replacement_time = TimePoint::max();
  known.expiry_time = now + kAttachmentLifetime;
  if (!has_attachments()) expire_sessions(now);
  return is_changed;
}

// A later writer is the interrupted client itself, or outdates that client's caches without any rollback.
void GatewayTable::record_client_events(const proto::ReportTrafficRequest& report) {
  const auto known = sessions_.find(report.session_id());
  if (known == sessions_.end() || known->second.attachments.sequence() != report.sequence()) return;
  const std::string& gateway_name = known->second.attachments.gateway_name();
  for (const uint32_t volume_id : report.interrupted_volume_ids())
    interruptions_[{VolumeId{volume_id}, gateway_name}] = true;
  for (const uint32_t volume_id : report.written_volume_ids())
    interruptions_[{VolumeId{volume_id}, gateway_name}] = false;
  for (auto& [other_id, other] : sessions_) {
    if (other_id == report.session_id() || other.attachments.gateway_name() != gateway_name) continue;
    for (const uint32_t volume_id : report.written_volume_ids()) {
      if (other.attachments.connection_counts().contains(volume_id)) other.resumed_volume_ids.insert(volume_id);
    }
  }
}

void GatewayTable::expire_sessions(TimePoint now) {
  for (auto& [session_id, session] : sessions_) {
    if (!session.link) continue;
    session.expiry_time = now + kAttachmentLifetime;
    if (session.link->is_closed()) session.link.reset();
  }
  std::erase_if(sessions_, [&](const auto& entry) {
    const Session& session = entry.second;
    if (now <= session.expiry_time) return false;
    for (const auto& [volume_id, count] : session.attachments.connection_counts()) {
      if (volume_id != kAnyVolumeId && !session.resumed_volume_ids.contains(volume_id))
        interruptions_[{VolumeId{volume_id}, session.attachments.gateway_name()}] = true;
    }
    return true;
  });
}

void GatewayTable::extend_attachments(TimePoint now, absl::FunctionRef<bool()> may_be_serving) {
  const auto is_expired = [&](const Session& session) {
    return now > session.expiry_time && !session.attachments.connection_counts().empty();
  };
  if (std::ranges::none_of(std::views::values(sessions_), is_expired) || !may_be_serving()) return;
  for (Session& session : std::views::values(sessions_)) {
    if (is_expired(session)) session.expiry_time = now + kAttachmentLifetime;
  }
}

void GatewayTable::assume_unknown_attachments(TimePoint now) {
  proto::GatewaySession session;
  session.set_session_id(kUnknownSessionId);
  session.set_gateway_name("an unknown gateway");
  (*session.mutable_connection_counts())[kAnyVolumeId] = 1;
  update_attachments(now, session);
}

bool GatewayTable::has_unknown_attachments() const { return sessions_.contains(kUnknownSessionId); }

bool GatewayTable::has_attachments() const {
  return std::ranges::any_of(sessions_,
                             [](const auto& entry) { return !entry.second.attachments.connection_counts().empty(); });
}

GatewayTable::SessionList GatewayTable::list_changes(const SessionList& committed) const {
  SessionList changes;
  size_t byte_count = 0;
  const auto add_change = [&](const proto::GatewaySession& session) {
    if (byte_count < kMaxChangeBytes) byte_count += (*changes.Add() = session).ByteSizeLong();
  };
  std::map<uint64_t, const proto::GatewaySession*> committed_by_id;
  for (const proto::GatewaySession& session : committed) {
    committed_by_id[session.session_id()] = &session;
    if (sessions_.contains(session.session_id())) continue;
    proto::GatewaySession deletion;
    deletion.set_session_id(session.session_id());
    add_change(deletion);
  }
  for (const auto& [session_id, session] : sessions_) {
    const auto entry = committed_by_id.find(session_id);
    const auto& previous = entry != committed_by_id.end() ? *entry->second : proto::GatewaySession::default_instance();
    if (!has_same_volumes(session.attachments, previous)) add_change(session.attachments);
  }
  return changes;
}

bool GatewayTable::Session::mark_received(uint64_t report_sequence) {
  if (report_sequence > sequence) gaps[report_sequence] = std::exchange(sequence, report_sequence) + 1;
  const auto gap = gaps.lower_bound(report_sequence);
  if (gap == gaps.end() || report_sequence < gap->second) return false;
  if (gap->second < report_sequence) gaps[report_sequence - 1] = gap->second;
  gap->second = report_sequence + 1;
  if (gap->first == report_sequence) gaps.erase(gap);
  if (gaps.size() > 2 * kMaxUndeliveredReportCount) gaps.erase(gaps.begin());
  return true;
}

std::vector<const proto::ReportTrafficRequest*> GatewayTable::add_report(const proto::ReportTrafficRequest& report) {
  if (report.sequence() == 0) return {&report};
  Session& session = sessions_[report.session_id()];
  if (report.sequence() > session.sequence) session.has_requests = has_requests(report);
  std::vector<const proto::ReportTrafficRequest*> new_reports;
  for (const proto::ReportTrafficRequest& earlier : report.undelivered_reports()) {
    if (session.mark_received(earlier.sequence())) new_reports.push_back(&earlier);
  }
  if (session.mark_received(report.sequence())) new_reports.push_back(&report);
  return new_reports;
}

std::vector<proto::Attachment> GatewayTable::list_attachments(TimePoint now, std::optional<VolumeId> volume_id) const {
  std::map<std::string, proto::Attachment> attachments;
  for (const auto& [session_id, session] : sessions_) {
    if (session_id == kUnknownSessionId) continue;
    for (const auto& [attached_id, count] : session.attachments.connection_counts()) {
      if (volume_id && attached_id != kAnyVolumeId && VolumeId{attached_id} != *volume_id) continue;
      proto::Attachment& attachment = attachments[session.attachments.gateway_name()];
      attachment.set_gateway_name(session.attachments.gateway_name());
      attachment.set_address(session.attachments.address());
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
    if (!session.has_requests || silence < kMinStallDuration || silence > kAttachmentLifetime) continue;
    if (session.link && !session.link->is_closed()) stalls.push_back({session.attachments.gateway_name(), silence});
  }
  return stalls;
}

std::vector<std::pair<TimePoint, TimePoint>> GatewayTable::take_outages(TimePoint now) {
  std::vector<std::pair<TimePoint, TimePoint>> outages;
  for (auto& [session_id, session] : sessions_) {
    const auto& connection_counts = session.attachments.connection_counts();
    if (!session.has_requests || connection_counts.empty() || now < session.report_time + kMinStallDuration ||
        (session.link && !session.link->is_closed()))
      continue;
    const TimePoint end_time = std::min(now, session.replacement_time);
    outages.emplace_back(std::max(session.report_time, std::exchange(session.outage_end_time, end_time)), end_time);
    session.has_requests = end_time == now;
  }
  return outages;
}

}  // namespace fedpool::pool
