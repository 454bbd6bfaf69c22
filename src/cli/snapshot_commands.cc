#include "cli/commands.h"
#include "cli/session.h"

namespace fedpool::cli {
namespace {

constexpr const char* kSnapshotArgument = "POOL/VOLUME@NAME";
constexpr const char* kScopeArgument = "POOL[/VOLUME]";

ExportName get_snapshot_name(const Session& session) {
  return ExportName::parse_snapshot(session.arguments.get_text(kSnapshotArgument)).value();
}

Task<Status> create_snapshots(Session session) {
  std::vector<ExportName> names;
  for (const std::string& text : session.arguments.get_items(kSnapshotArgument))
    names.push_back(ExportName::parse_snapshot(text).value());
  const Result<std::vector<admin::SnapshotInfo>> snapshots =
      co_await session.admin.create_snapshots(std::move(names), session.arguments.is_enabled("--expendable"));
  if (!snapshots.ok() || session.arguments.is_enabled("--json")) co_return session.print_result(snapshots);
  for (const admin::SnapshotInfo& snapshot : *snapshots)
    print_line("Snapshot {} created\nExport: {}", snapshot.name.to_short_string(), snapshot.name.to_string());
  co_return absl::OkStatus();
}

Task<Status> list_snapshots(Session session) {
  const std::vector<std::string> names = session.arguments.get_items(kScopeArgument);
  co_return session.print_result(co_await session.admin.list_snapshots(names[0], names[1]));
}

Task<Status> delete_snapshot(Session session) {
  const ExportName name = get_snapshot_name(session);
  const bool is_forced = session.arguments.is_enabled("--force");
  FEDPOOL_CO_RETURN_IF_ERROR(co_await session.admin.delete_snapshot(name, nullptr, is_forced));
  const bool is_kept = is_forced && (co_await session.admin.get_snapshot(name)).ok();
  co_return print_on_success(absl::OkStatus(), "Snapshot {} {}", name.to_short_string(),
                             is_kept ? "damaged" : "deleted");
}

template <bool kIsHeld>
Task<Status> set_hold(Session session) {
  const ExportName name = get_snapshot_name(session);
  co_return print_on_success(co_await session.admin.set_snapshot_hold(name, kIsHeld), "Snapshot {} {}",
                             name.to_short_string(), kIsHeld ? "held" : "released");
}

}  // namespace

CommandGroup make_snapshot_commands() {
  const Parameter name{
      .name = kSnapshotArgument,
      .type = ValueType::kSnapshotName,
      .help = "Name of the snapshot. With /ID, as in its export name, it matches no later snapshot of that name",
      .is_required = true};
  return {"snapshot",
          "Create, list and delete snapshots",
          {{.name = "create",
            .summary = "Take a snapshot of one volume, or of several at one instant",
            .details = "Pauses no client. The snapshot has what a power loss at that instant would leave. Its name is "
                       "a read-only NBD export. Fails if the name is taken.",
            .example = "db/data@monday db/log@monday",
            .parameters = {{.name = kSnapshotArgument,
                            .type = ValueType::kSnapshotList,
                            .help = "Names of up to 64 new snapshots, in one pool",
                            .is_required = true},
                           {.name = "--expendable", .help = "Let the snapshots expire if space is short"},
                           make_json_parameter()},
            .run = run_in_session<create_snapshots>},
           {.name = "list",
            .summary = "List snapshots, oldest first",
            .parameters = {{.name = kScopeArgument,
                            .type = ValueType::kPoolOrVolume,
                            .help = "The pool, or one of its volumes",
                            .is_required = true},
                           make_json_parameter()},
            .run = run_in_session<list_snapshots>},
           {.name = "delete",
            .summary = "Delete a snapshot",
            .details = "This cannot be undone. Its space is freed in the background, and its readers get errors. "
                       "Refused while it is held, or a clone needs it.",
            .parameters = {name,
                           {.name = "--force",
                            .help = "If a clone needs it, give up only the shards whose list of snapshots is lost"}},
            .run = run_in_session<delete_snapshot>},
           {.name = "hold",
            .summary = "Protect a snapshot",
            .details = "It then does not expire, and neither it, its volume nor its pool can be deleted.",
            .parameters = {name},
            .run = run_in_session<set_hold<true>>},
           {.name = "release",
            .summary = "End the hold of a snapshot",
            .parameters = {name},
            .run = run_in_session<set_hold<false>>}}};
}

}  // namespace fedpool::cli
