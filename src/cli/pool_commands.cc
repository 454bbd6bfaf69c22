#include "base/quantity.h"
#include "cli/commands.h"
#include "cli/label_parameter.h"
#include "cli/limit_parameters.h"
#include "cli/session.h"

namespace fedpool::cli {
namespace {

admin::TargetChange get_target_change(const Arguments& arguments) {
  admin::TargetChange change;
  if (arguments.contains("--capacity")) change.set_capacity_bytes(arguments.get_number("--capacity"));
  if (arguments.contains("--iops")) change.set_iops(arguments.get_number("--iops"));
  if (arguments.contains("--p99")) change.set_p99_us(arguments.get_duration("--p99") / 1us);
  if (arguments.contains("--copies")) change.set_copies(arguments.get_number("--copies"));
  if (arguments.contains("--write-percent")) change.set_write_percent(arguments.get_number("--write-percent"));
  if (arguments.contains("--request-size")) change.set_request_bytes(arguments.get_number("--request-size"));
  if (arguments.contains("--snapshot-limit")) change.set_snapshot_limit_bytes(arguments.get_number("--snapshot-limit"));
  copy_limit_arguments(arguments, change);
  *change.mutable_labels() = get_labels(arguments);
  return change;
}

Task<Status> create_pool(Session session) {
  const std::string name = session.arguments.get_text("NAME");
  const proto::PoolTarget target =
      admin::make_target(get_target_change(session.arguments), session.arguments.is_enabled("--encrypt"));
  const Result<admin::PoolCreation> creation = co_await session.admin.create_and_assess_pool(
      name, target,
      {.is_dry_run = session.arguments.is_enabled("--dry-run"),
       .requires_headroom = session.arguments.is_enabled("--require-headroom"),
       .labels = get_labels(session.arguments)});
  if (!creation.ok()) co_return creation.status();
  print_text(fmt::format("Pool {} {}: {}", name, describe_outcome(creation->outcome), format_text(target)));
  if (const auto& count = creation->fitting_count) {
    print_line("Pools with this target that fit: about {}, or {} with headroom for the loss of a rack", *count,
               creation->fitting_count_with_headroom);
  }
  if (!creation->warning.empty()) print_line("Warning: {}", creation->warning);
  co_return absl::OkStatus();
}

Task<Status> set_pool_target(Session session) {
  const std::string name = session.arguments.get_text("NAME");
  if (session.arguments.is_enabled("--dry-run")) {
    const Result<admin::TargetAssessment> assessment =
        co_await session.admin.assess_pool_target(name, get_target_change(session.arguments));
    FEDPOOL_CO_RETURN_IF_ERROR(assessment.status());
    print_text(fmt::format("Pool {} {}: {}", name, describe_outcome(admin::CreateOutcome::kWouldFit),
                           format_text(assessment->target)));
    if (!assessment->warning.empty()) print_line("Warning: {}", assessment->warning);
    co_return absl::OkStatus();
  }
  const Result<proto::PoolTarget> target =
      co_await session.admin.assess_and_set_pool_target(name, get_target_change(session.arguments));
  if (!target.ok()) co_return target.status();
  print_text(fmt::format("Pool {} has the new target: {}", name, format_text(*target)));
  print_line("'fedpool pool show {}' reports whether it is met, and any shortfall.", name);
  co_return absl::OkStatus();
}

Task<Status> list_pools(Session session) {
  const auto detail = session.arguments.is_enabled("--json") ? admin::PoolDetail::kFull : admin::PoolDetail::kSummary;
  co_return session.print_result(co_await session.admin.list_pools(detail));
}

Task<Status> show_pool(Session session) {
  co_return session.print_result(co_await session.admin.get_pool(session.arguments.get_text("NAME")));
}

Task<Status> list_pool_events(Session session) {
  co_return session.print_result(co_await session.admin.list_pool_events(session.arguments.get_text("NAME")));
}

Task<Status> show_slo(Session session) {
  co_return session.print_result(co_await session.admin.get_slo_report(session.arguments.get_text("NAME"),
                                                                       session.arguments.get_duration("--since")));
}

Task<Status> delete_pool(Session session) {
  const std::string name = session.arguments.get_text("NAME");
  co_return print_on_success(co_await session.admin.delete_pool(name, session.arguments.is_enabled("--force")),
                             "Pool {} deleted", name);
}

std::vector<Parameter> make_target_parameters(const Parameter& name, bool is_new) {
  return add_limit_parameters(
      {name,
       {.name = "--capacity",
        .type = ValueType::kSize,
        .help = "Total size of the pool's volumes",
        .is_required = is_new},
       {.name = "--iops",
        .type = ValueType::kCount,
        .help = "Requests per second; one above 16 KiB counts as its size / 16 KiB",
        .is_required = is_new},
       {.name = "--p99",
        .type = ValueType::kDuration,
        .help = "Latency that 99% of the requests stay within",
        .is_required = is_new},
       {.name = "--copies",
        .type = ValueType::kCount,
        .help = "Copies of each block, in distinct racks: 1 to 5",
        .default_value = is_new ? std::to_string(admin::kDefaultCopies) : "",
        .max_count = 5},
       {.name = "--write-percent",
        .type = ValueType::kPercent,
        .help = "Expected share of writes in --iops",
        .default_value = is_new ? std::to_string(admin::kDefaultWritePercent) : ""},
       {.name = "--request-size",
        .type = ValueType::kSize,
        .help =
            "Largest usual request, 4KiB to 1MiB; smaller writes cost less, and larger requests need a higher --p99",
        .default_value = is_new ? "16KiB" : ""},
       {.name = "--snapshot-limit",
        .type = ValueType::kSize,
        .help =
            "Snapshot data at which expendable snapshots expire, or new ones are refused; by default the capacity"}});
}

}  // namespace

CommandGroup make_pool_commands() {
  const Parameter name{.name = "NAME", .type = ValueType::kName, .help = "Name of the pool", .is_required = true};
  std::vector<Parameter> create_parameters = add_label_parameter(make_target_parameters(name, true));
  create_parameters.push_back(
      {.name = "--encrypt",
       .help = "Encrypt each volume with a key from the gateways' --key-command; cannot be changed later"});
  create_parameters.push_back({.name = "--dry-run", .help = "Only report how many such pools fit, or what is short"});
  create_parameters.push_back(
      {.name = "--require-headroom", .help = "Refuse the pool if the fleet could then not absorb the loss of a rack"});
  std::vector<Parameter> set_parameters = add_label_parameter(make_target_parameters(name, false));
  set_parameters.push_back(
      {.name = "--dry-run", .help = "Only check that the servers would grant the change; exit 1 if not"});
  return {"pool",
          "Create, inspect and change pools",
          {{.name = "create",
            .summary = "Create a pool with a target",
            .details = "Returns when the grants are held. If the target does not fit, it holds nothing, names the "
                       "shortfall and exits 1. Succeeds if the pool exists with the same target.",
            .example = "db --capacity 40TB --iops 6000 --p99 10ms --copies 3",
            .parameters = create_parameters,
            .run = run_in_session<create_pool>},
           {.name = "set",
            .summary = "Change the target of a pool online",
            .details = "Returns once the change is recorded. The pool is degraded while the target cannot be met.",
            .example = "db --iops 9000",
            .parameters = set_parameters,
            .run = run_in_session<set_pool_target>},
           {.name = "list",
            .summary = "List the pools against their targets",
            .parameters = {make_json_parameter()},
            .run = run_in_session<list_pools>},
           {.name = "show",
            .summary = "Show the state, members and moves of a pool",
            .parameters = {name, make_json_parameter()},
            .run = run_in_session<show_pool>},
           {.name = "events",
            .summary = "Show why each recent move happened, and its bids",
            .parameters = {name, make_json_parameter()},
            .run = run_in_session<list_pool_events>},
           {.name = "slo",
            .summary = "Show the 10 s windows in which a pool met and missed its target",
            .details = "A window is missed if a request failed, or if over 1% of the requests within the budget "
                       "exceeded the p99. Windows without traffic do not count.",
            .parameters = {name,
                           {.name = "--since",
                            .type = ValueType::kDuration,
                            .help = "How far to look back",
                            .default_value = format_duration(admin::kDefaultSloDuration)},
                           make_json_parameter()},
            .run = run_in_session<show_slo>},
           {.name = "delete",
            .summary = "Delete a pool and all of its volumes",
            .details = "This cannot be undone. Refused while a volume is attached, or a snapshot is held.",
            .parameters = {name, {.name = "--force", .help = "Delete even if a volume is attached"}},
            .run = run_in_session<delete_pool>}}};
}

}  // namespace fedpool::cli
