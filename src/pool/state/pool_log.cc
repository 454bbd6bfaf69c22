#include "pool/state/pool_log.h"

#include "base/log.h"
#include "base/stop_point.h"

namespace fedpool::pool {

Task<Status> PoolLog::commit_command(CommandFactory make_command) {
  const auto lock = co_await mutex_.lock();
  Result<proto::PoolCommand> command = make_command();
  if (!command.ok() || command->ByteSizeLong() == 0) co_return command.status();
  command->set_base_revision(state_.get_snapshot().revision());
  for (proto::PoolEvent& event : *command->mutable_events()) {
    event.set_unix_time_ms(runtime_.get_wall_time().time_since_epoch() / 1ms);
    check_stop_point("before_" + event.kind());
  }
  // Gateways learn of a new config from the members, so no client waits for the followers to apply it.
  const bool is_deferrable = !command->shards().empty() && !command->has_header() && command->volumes().empty();
  FEDPOOL_CO_RETURN_IF_ERROR((co_await group_.propose_command(command->SerializeAsString(), is_deferrable)).status());
  for (const proto::PoolEvent& event : command->events()) {
    log_info("pool {}: {}", state_.get_header().name(), event.message());
    check_stop_point(event.kind());
  }
  co_return absl::OkStatus();
}

proto::ManagerStamp PoolLog::get_stamp() const {
  proto::ManagerStamp stamp;
  stamp.set_term(state_.get_header().term_offset() + group_.get_term());
  stamp.set_log_index(group_.get_applied_index());
  return stamp;
}

}  // namespace fedpool::pool
