#include "base/quantity.h"
#include "cli/commands.h"
#include "cli/label_parameter.h"
#include "cli/limit_parameters.h"
#include "cli/session.h"
#include "cli/vhost_sockets.h"
#include "pool/state/retention.h"

namespace fedpool::cli {
namespace {

constexpr const char* kVolumeArgument = "POOL/VOLUME";
constexpr const char* kSnapshotArgument = "POOL/VOLUME@NAME";

Task<> print_export_name(const Session& session, const std::vector<std::string>& names) {
  const Result<admin::VolumeInfo> volume = co_await session.admin.get_volume(names[0], names[1]);
  if (volume.ok()) print_line("Export: {}", volume->export_name);
}

proto::VolumeSettings get_settings(const Arguments& arguments) {
  proto::VolumeSettings settings;
  copy_limit_arguments(arguments, settings);
  *settings.mutable_labels() = get_labels(arguments);
  if (arguments.contains("--exclusive")) settings.set_is_exclusive(arguments.is_enabled("--exclusive"));
  return settings;
}

Task<Status> create_volume(Session session) {
  const std::vector<std::string> names = session.arguments.get_items(kVolumeArgument);
  const uint64_t size_bytes = session.arguments.get_number("--size");
  const Result<admin::CreateOutcome> outcome =
      co_await session.admin.create_volume(names[0], names[1], size_bytes, nullptr, get_settings(session.arguments));
  FEDPOOL_CO_RETURN_IF_ERROR(outcome.status());
  print_line("Volume {}/{} {}: {}", names[0], names[1], describe_outcome(*outcome), format_size(size_bytes));
  co_await print_export_name(session, names);
  co_return absl::OkStatus();
}

Task<Status> clone_volume(Session session) {
  const Arguments& arguments = session.arguments;
  const ExportName source = ExportName::parse_snapshot(arguments.get_text(kSnapshotArgument)).value();
  const std::vector<std::string> names = arguments.get_items(kVolumeArgument);
  const auto size_bytes = arguments.contains("--size") ? std::optional(arguments.get_number("--size")) : std::nullopt;
  const auto creation =
      co_await session.admin.clone_volume(source, names[0], names[1], size_bytes, nullptr, get_settings(arguments));
  FEDPOOL_CO_RETURN_IF_ERROR(creation.status());
  print_line("Volume {}/{} {}: {}, a clone of {}", names[0], names[1], describe_outcome(creation->first),
             format_size(creation->second), source.to_short_string());
  co_await print_export_name(session, names);
  co_return absl::OkStatus();
}

Task<Status> roll_back_volume(Session session) {
  const Arguments& arguments = session.arguments;
  const ExportName name = ExportName::parse_snapshot(arguments.get_text("POOL/VOLUME@NAME")).value();
  const admin::RollbackOptions options{arguments.is_enabled("--discard-newer"), arguments.is_enabled("--abort")};
  if (options.discards_newer && options.aborts)
    co_return absl::InvalidArgumentError("--abort cannot be combined with --discard-newer");
  const Result<proto::VolumeRollback> rollback = co_await session.admin.roll_back_volume(name, options);
  FEDPOOL_CO_RETURN_IF_ERROR(rollback.status());
  print_line("Volume {}/{} {} rolled back to {}", name.pool_name, name.volume_name,
             rollback->state() == proto::VolumeRollback::FINISHED ? "is" : "is only partly", name.snapshot_name);
  for (const std::string& gateway_name : rollback->refused_gateways()) {
    print_line(
        "Gateway {0} is refused, because a client there has lost its connection and may return with outdated "
        "caches. Stop it, and run `fedpool volume release {1}/{2} --gateway {0} --cancel`",
        gateway_name, name.pool_name, name.volume_name);
  }
  co_return absl::OkStatus();
}

Task<Status> flatten_volume(Session session) {
  const std::vector<std::string> names = session.arguments.get_items(kVolumeArgument);
  const bool waits = session.arguments.is_enabled("--wait");
  co_return print_on_success(co_await session.admin.flatten_volume(names[0], names[1], waits), "Volume {}/{} {}",
                             names[0], names[1],
                             waits ? "flattened" : "is being flattened; 'volume show' has its state");
}

Task<Status> set_volume(Session session) {
  const std::vector<std::string> names = session.arguments.get_items(kVolumeArgument);
  co_return print_on_success(co_await session.admin.set_volume(names[0], names[1], get_settings(session.arguments)),
                             "Volume {}/{} changed", names[0], names[1]);
}

Task<Status> release_volume(Session session) {
  const std::vector<std::string> names = session.arguments.get_items(kVolumeArgument);
  const std::string gateway_name = session.arguments.get_text("--gateway");
  const bool is_cancelled = session.arguments.is_enabled("--cancel");
  co_return print_on_success(co_await session.admin.release_volume(names[0], names[1], gateway_name, is_cancelled),
                             "Gateway {} {} write volume {}/{}", gateway_name,
                             is_cancelled ? "may again" : "can no longer", names[0], names[1]);
}

Task<Status> resize_volume(Session session) {
  const std::vector<std::string> names = session.arguments.get_items(kVolumeArgument);
  const uint64_t size_bytes = session.arguments.get_number("--size");
  FEDPOOL_CO_RETURN_IF_ERROR(co_await session.admin.resize_volume(names[0], names[1], size_bytes));
  print_line("Volume {}/{} resized: {}", names[0], names[1], format_size(size_bytes));
  co_await print_export_name(session, names);
  co_return absl::OkStatus();
}

Task<Status> list_volumes(Session session) {
  if (session.arguments.contains("POOL")) {
    co_return session.print_result(co_await session.admin.list_volumes(session.arguments.get_text("POOL")));
  }
  const Result<admin::VolumeListing> listing = co_await session.admin.list_all_volumes();
  FEDPOOL_CO_RETURN_IF_ERROR(listing.status());
  session.print_document(listing->volumes);
  co_return listing->status;
}

Task<Status> show_volume(Session session) {
  const std::vector<std::string> names = session.arguments.get_items(kVolumeArgument);
  co_return session.print_result(co_await session.admin.get_volume_details(names[0], names[1]));
}

Task<Status> list_usage(Session session) {
  const auto usages = co_await session.admin.list_volume_usage(session.arguments.get_text("POOL"));
  FEDPOOL_CO_RETURN_IF_ERROR(session.print_result(usages));
  const auto is_complete = [](const admin::VolumeUsage& usage) { return usage.used_bytes && usage.requests; };
  if (std::ranges::all_of(*usages, is_complete)) co_return absl::OkStatus();
  co_return absl::UnavailableError(
      "some values are unknown, because the manager or every replica of a shard does not answer");
}

Task<Status> delete_volume(Session session) {
  const std::vector<std::string> names = session.arguments.get_items(kVolumeArgument);
  const Arguments& arguments = session.arguments;
  const auto retention =
      arguments.contains("--retain") ? std::optional(arguments.get_duration("--retain")) : std::nullopt;
  co_return print_on_success(
      co_await session.admin.delete_volume(names[0], names[1], arguments.is_enabled("--force"), nullptr, retention),
      "Volume {}/{} deleted{}", names[0], names[1],
      retention ? "; 'fedpool volume restore' undoes that for " + pool::format_retention(*retention / 1ms) : "");
}

Task<Status> restore_volume(Session session) {
  const std::vector<std::string> names = session.arguments.get_items(kVolumeArgument);
  FEDPOOL_CO_RETURN_IF_ERROR(co_await session.admin.restore_volume(names[0], names[1]));
  if (session.arguments.is_enabled("--json")) co_return co_await show_volume(session);
  print_line("Volume {}/{} restored", names[0], names[1]);
  co_await print_export_name(session, names);
  co_return absl::OkStatus();
}

}  // namespace

CommandGroup make_volume_commands() {
  const Parameter name{
      .name = kVolumeArgument, .type = ValueType::kQualifiedName, .help = "Name of the volume", .is_required = true};
  const Parameter export_name{
      .name = kVolumeArgument,
      .type = ValueType::kExportName,
      .help = "Name of the volume. With /ID, as in its export name, it matches no later volume of that name",
      .is_required = true};
  const Parameter size{.name = "--size",
                       .type = ValueType::kSize,
                       .help = "Size, rounded up to a multiple of 4 KiB",
                       .is_required = true};
  const Parameter exclusive{.name = "--exclusive",
                            .help = "Let only one host at a time write the volume; --exclusive=false ends that"};
  return {
      "volume",
      "Create, clone, resize and delete volumes",
      {{.name = "create",
        .summary = "Create a sparse volume in a pool",
        .details = "The sizes of a pool's volumes add up to at most its capacity. Unwritten blocks read as zeros. "
                   "Succeeds if the volume exists with the same size.",
        .example = "db/disk --size 100GiB",
        .parameters = add_label_parameter(add_limit_parameters({name, size, exclusive})),
        .run = run_in_session<create_volume>},
       {.name = "clone",
        .summary = "Create a volume with the contents of a snapshot",
        .details = "The clone is usable at once, and takes its whole size from its pool's capacity. Within a pool it "
                   "copies no data; in another pool it is flattened in the background. The snapshot cannot be deleted "
                   "and does not expire until the clone is deleted or flattened. A chain has at most 4 clones. "
                   "Succeeds if the same clone exists.",
        .example = "vms/debian@v1 vms/web-1 --size 40GiB",
        .parameters = add_label_parameter(
            add_limit_parameters({{.name = kSnapshotArgument,
                                   .type = ValueType::kSnapshotName,
                                   .help = "Name of the snapshot",
                                   .is_required = true},
                                  name,
                                  {.name = "--size",
                                   .type = ValueType::kSize,
                                   .help = "At least the size of the snapshot, which is the default"},
                                  exclusive})),
        .run = run_in_session<clone_volume>},
       {.name = "flatten",
        .summary = "Make a clone independent of its snapshot",
        .details = "Copies the blocks that the clone has not written, in the background and while it is in use. The "
                   "clone's own earlier snapshots still need the source.",
        .parameters = {export_name, {.name = "--wait", .help = "Return once the copy is complete"}},
        .run = run_in_session<flatten_volume>},
       {.name = "rollback",
        .summary = "Give a volume the contents of one of its snapshots",
        .details =
            "What was written since the newest snapshot is lost. The volume must be detached, and refuses clients "
            "until the end. It keeps its size. An interrupted command does not stop the rollback; repeat it to "
            "wait for the end.",
        .example = "db/disk@monday",
        .parameters =
            {{.name = "POOL/VOLUME@NAME",
              .type = ValueType::kSnapshotName,
              .help = "Name of the snapshot",
              .is_required = true},
             {.name = "--discard-newer", .help = "Delete the newer snapshots, so that no snapshot space is needed"},
             {.name = "--abort", .help = "End a rollback that cannot finish, and leave the volume partly restored"}},
        .run = run_in_session<roll_back_volume>},
       {.name = "set",
        .summary = "Change the settings of a volume online",
        .details = "A limit applies to attached clients within 5 s. Requests above it wait, and count as no miss.",
        .example = "db/disk --max-iops 500 --max-bandwidth 20MiB/s",
        .parameters = add_label_parameter(add_limit_parameters({export_name, exclusive})),
        .run = run_in_session<set_volume>},
       {.name = "resize",
        .summary = "Grow a volume",
        .details = "A guest on vhost-user sees the new size within seconds, and an NBD client when it reconnects. "
                   "A volume cannot shrink.",
        .example = "db/disk --size 200GiB",
        .parameters = {export_name, size},
        .run = run_in_session<resize_volume>},
       {.name = "list",
        .summary = "List volumes",
        .details = "If a pool is unreachable, lists the volumes of the others and exits 1.",
        .parameters = {{.name = "POOL", .type = ValueType::kName, .help = "List only the volumes of this pool"},
                       make_json_parameter()},
        .run = run_in_session<list_volumes>},
       {.name = "show",
        .summary = "Show a volume, its usage and the gateways on which it is attached",
        .parameters = {export_name, make_json_parameter()},
        .run = run_in_session<show_volume>},
       {.name = "usage",
        .summary = "List the stored bytes and the requests of a pool's volumes",
        .details =
            "The counts are totals since the volume's creation, and lag by about 10 s. Exits 1 if a value is unknown.",
        .parameters = {{.name = "POOL", .type = ValueType::kName, .help = "Name of the pool", .is_required = true},
                       make_json_parameter()},
        .run = run_in_session<list_usage>},
       make_volume_attach_command(export_name),
       make_volume_detach_command(export_name),
       {.name = "release",
        .summary = "Take an exclusive volume from a dead host",
        .details = "Once this succeeds, no write of that gateway takes effect, and another host can write. The gateway "
                   "stays refused until --cancel.",
        .example = "db/disk --gateway host-7",
        .parameters =
            {export_name,
             {.name = "--gateway",
              .type = ValueType::kName,
              .help = "Name of the holder, from 'volume show'",
              .is_required = true},
             {.name = "--cancel",
              .help = "Admit the gateway again, also after a rollback; stop its old clients of the volume first"}},
        .run = run_in_session<release_volume>},
       {.name = "delete",
        .summary = "Delete a volume with its data and snapshots",
        .details = "Without --retain, this cannot be undone, and ends a retention too. Refused while a snapshot is "
                   "held or has a clone, or a gateway reports the volume as "
                   "attached; a client that is "
                   "disconnected does not count.",
        .parameters = {export_name,
                       {.name = "--force", .help = "Delete even if it is attached"},
                       {.name = "--retain",
                        .type = ValueType::kDuration,
                        .help = "Keep its name, space and snapshots for at least this long, for 'volume restore'"}},
        .run = run_in_session<delete_volume>},
       {.name = "restore",
        .summary = "Undo 'volume delete --retain'",
        .details = "The volume keeps its export name, settings and snapshots. Succeeds if it is not deleted.",
        .parameters = {export_name, make_json_parameter()},
        .run = run_in_session<restore_volume>}}};
}

}  // namespace fedpool::cli
