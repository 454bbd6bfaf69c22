#include "consensus/session_vector.h"

#include <algorithm>

namespace fedpool::consensus {
namespace {

constexpr int kMaxSessionCount = 16;
constexpr uint64_t kRandomRange = uint64_t{1} << 32;

auto find_session(auto& sessions, ServerId server_id) {
  return std::find_if(sessions.begin(), sessions.end(),
                      [&](const proto::RaftSession& session) { return session.server_id() == to_number(server_id); });
}

}  // namespace

uint64_t get_session(const SessionVector& sessions, ServerId server_id) {
  const auto session = find_session(sessions, server_id);
  return session == sessions.end() ? 0 : session->number();
}

bool raise_session(SessionVector& sessions, ServerId server_id, uint64_t number) {
  if (number <= get_session(sessions, server_id)) return false;
  if (const auto previous = find_session(sessions, server_id); previous != sessions.end()) sessions.erase(previous);
  proto::RaftSession& session = *sessions.Add();
  session.set_server_id(to_number(server_id));
  session.set_number(number);
  return true;
}

uint64_t draw_next_session(uint64_t previous_number, Random& random) {
  return (previous_number / kRandomRange + 1) * kRandomRange + random.draw_below(kRandomRange);
}

void prune_sessions(SessionVector& sessions, ServerPredicate is_required) {
  for (auto session = sessions.begin(); session != sessions.end() && sessions.size() > kMaxSessionCount;) {
    session = is_required(ServerId{session->server_id()}) ? std::next(session) : sessions.erase(session);
  }
}

}  // namespace fedpool::consensus
