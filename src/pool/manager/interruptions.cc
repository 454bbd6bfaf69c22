#include "pool/manager/interruptions.h"

namespace fedpool::pool {

Task<Status> commit_interruptions(ManagerContext& context, GatewayTable& gateways) {
  if (!context.server.endpoint.is_version_gate_open()) gateways.get_interruptions().clear();
  const auto make_change = [&] {
    const bool is_active = context.state.get_phase() == proto::PoolHeader::ACTIVE && !context.needs_recovery();
    return is_active ? make_interruption_command(context.state, gateways.get_interruptions()) : proto::PoolCommand();
  };
  while (!make_change().volumes().empty()) FEDPOOL_CO_RETURN_IF_ERROR(co_await context.log.commit_command(make_change));
  co_return absl::OkStatus();
}

}  // namespace fedpool::pool
