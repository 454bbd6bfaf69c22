// `fedpool cluster recover`.

#include <fmt/format.h>

#include <ranges>

#include "admin/cluster_recovery.h"
#include "base/credential_identity.h"
#include "base/quantity.h"
#include "base/server_ref.h"
#include "cli/commands.h"
#include "cli/session.h"
#include "pool/state/retention.h"

namespace fedpool::cli {
namespace {

using proto::GroupRecovery;

std::string format_list(const auto& elements, const auto& format_element) {
  return elements.empty() ? "none" : fmt::to_string(fmt::join(elements | std::views::transform(format_element), ", "));
}

std::string format_servers(const google::protobuf::RepeatedPtrField<proto::ServerRef>& servers) {
  return format_list(servers, [](const proto::ServerRef& server) {
    return server.name().empty() ? format_server_id(server) : fmt::format("{} in {}", server.name(), server.rack());
  });
}

const char* describe_loss(const proto::ShardRecovery& shard) {
  if (!shard.may_lack_writes()) return "";
  return shard.may_lack_known_writes() ? ": ACKNOWLEDGED WRITES MAY BE LOST"
                                       : ": ACKNOWLEDGED WRITES MAY BE LOST if it was moved, or its copies were "
                                         "lowered, without the remaining members";
}

void print_group(const GroupRecovery& group) {
  const char* action = "rebuilt from the remaining voters";
  if (group.action() == GroupRecovery::RECREATE) action = "created anew from what the servers store";
  if (group.action() == GroupRecovery::UNREGISTER)
    action = "nothing remains, so the pool is deleted and its name is freed";
  print_line("  Group: {}", action);
  print_line("    Lost voters: {}", format_servers(group.lost_voters()));
  print_line("    Remaining voters: {}", format_servers(group.remaining_voters()));
}

void print_losses(const proto::PoolRecovery& pool) {
  if (pool.has_group()) print_group(pool.group());
  for (const proto::ShardRecovery& shard : pool.shards()) {
    print_line("  Shard {}{}", shard.shard_index(), describe_loss(shard));
    print_line("    Lost members: {}", format_servers(shard.lost_members()));
    if (!shard.lost_sources().empty())
      print_line("    Lost, and may have the only intact copy of corrupt blocks: {}",
                 format_servers(shard.lost_sources()));
    print_line("    Remaining members: {}", format_servers(shard.remaining_members()));
  }
}

std::string format_volume(const proto::VolumeStatus& volume) {
  const std::string size = format_size(volume.size_bytes());
  if (!volume.has_retention()) return fmt::format("{} ({})", volume.name(), size);
  return fmt::format("{} ({}, DELETED and retained for about {})", volume.name(), size,
                     pool::format_retention(volume.retention().remaining_ms()));
}

void print_pool(const proto::PoolRecovery& pool) {
  print_line("Pool {}", pool.name());
  print_losses(pool);
  if (!pool.has_target()) return;
  print_text("  Target afterwards: " + format_text(pool.target()));
  print_line("  Volumes afterwards: {}", format_list(pool.volumes(), format_volume));
  print_line("  Credentials afterwards: {}", format_list(pool.credential_identities(), get_identity_label));
}

void print_plan(const proto::RecoveryPlan& plan) {
  if (plan.plan_id() != 0) print_line("Lost servers: {}", format_servers(plan.lost_servers()));
  if (plan.has_directory()) {
    print_line("Directory");
    print_group(plan.directory());
  }
  std::ranges::for_each(plan.pools(), print_pool);
  for (const proto::PoolRecovery& pool : plan.affected_pools()) {
    print_line("Pool {} is not recovered, but ALSO LOSES THESE SERVERS FOR GOOD. It then needs this recovery:",
               pool.name());
    print_losses(pool);
    if (!pool.has_group() && pool.shards().empty()) print_line("  Unknown, because its servers have not answered");
  }
  for (const proto::BlockedRecovery& blocked : plan.blocked()) {
    print_line("{} is left out, because these servers do not answer: {}",
               blocked.pool_name().empty() ? "The directory" : "Pool " + blocked.pool_name(),
               fmt::join(blocked.server_names(), ", "));
  }
  for (const std::string& warning : admin::list_plan_warnings(plan)) print_line("Warning: {}", warning);
}

Task<Status> recover_cluster(Session session) {
  const Arguments& arguments = session.arguments;
  std::optional<uint64_t> plan_id;
  if (arguments.contains("--confirm")) {
    const Result<uint64_t> parsed_id = admin::parse_plan_id(arguments.get_text("--confirm"));
    if (!parsed_id.ok()) co_return parsed_id.status();
    plan_id = *parsed_id;
  }
  const std::string pool_name = arguments.get_text("--pool");
  const Result<proto::RecoveryPlan> plan = co_await session.admin.recover_cluster(pool_name, plan_id);
  if (!plan.ok()) co_return plan.status();
  if (arguments.is_enabled("--json")) {
    print_text(admin::serialize_json(admin::make_json(*plan)));
    co_return admin::check_blocked_recoveries(*plan);
  }
  print_plan(*plan);
  if (plan_id) {
    print_line("Plan {} is executed. 'fedpool pool list' shows the repairs.", admin::format_plan_id(*plan_id));
  } else if (plan->plan_id() != 0) {
    print_line("Nothing has changed yet. To execute this plan, run: fedpool cluster recover{} --confirm {}",
               pool_name.empty() ? "" : " --pool " + pool_name, admin::format_plan_id(plan->plan_id()));
  } else if (plan->blocked().empty()) {
    print_line("Nothing to recover: no group or shard waits for a removed server or an old disk.");
  }
  co_return admin::check_blocked_recoveries(*plan);
}

}  // namespace

Command make_cluster_recover_command() {
  return {
      .name = "recover",
      .summary = "Continue from a minority, without removed servers that are gone for good",
      .details =
          "Prints a plan for the shards, pools and directory that cannot continue without removed servers or old "
          "disks, and changes nothing. With --confirm, it fences those servers and rebuilds from all others. This "
          "cannot be undone. Repeat the command if it is interrupted. Exits 1 if a silent server that is not "
          "removed keeps something out of the plan.",
      .example = "--confirm 5d0c81f37a9be246",
      .parameters = {{.name = "--pool", .type = ValueType::kName, .help = "Recover only this pool and the directory"},
                     {.name = "--confirm",
                      .type = ValueType::kName,
                      .help = "Execute the plan with this ID",
                      .value_name = "PLAN_ID"},
                     make_json_parameter()},
      .run = run_in_session<recover_cluster>};
}

}  // namespace fedpool::cli
