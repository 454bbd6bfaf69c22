#include "cli/vhost_sockets.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/file.h>

#include "base/log.h"
#include "cli/files.h"
#include "cli/peer_cache.h"
#include "nbd/channel.h"
#include "runtime/linux/socket_network.h"

namespace fedpool::cli {
namespace {

using Path = std::filesystem::path;
using vhost::Attachment;

constexpr const char* kServiceDirectory = "/var/lib/fedpool-gateway";
constexpr const char* kControlSocketName = "control.sock";
constexpr const char* kAttachmentFileName = "attachments";
constexpr std::string_view kAttachPrefix = "attach ";
constexpr std::string_view kDetachPrefix = "detach ";
constexpr Duration kLockInterval = 1s;
constexpr Duration kControlTimeout = 30s;
constexpr uint32_t kMaxTextBytes = 16 * kKiB;

// A request is a prefix and an attachment. Its reply is empty, or the cause of the failure.
void write_text(nbd::Channel& channel, std::string_view text) {
  channel.write_value(static_cast<uint32_t>(text.size()));
  if (!text.empty()) channel.get_stream().write_copy(to_bytes(text));
}

Task<std::optional<std::string>> read_text(nbd::Channel& channel) {
  const std::optional length = co_await channel.read_value<uint32_t>();
  if (!length || *length > kMaxTextBytes || !co_await channel.fill_input(*length)) co_return std::nullopt;
  co_return std::string(to_text(channel.take_bytes(*length)));
}

class VhostListeners {
 public:
  VhostListeners(Runtime& runtime, const Arguments& arguments, std::function<void(vhost::SocketEvent)> deliver_event)
      : runtime_(runtime), arguments_(arguments), deliver_event_(std::move(deliver_event)) {}

  Status start() {
    for (const std::string& text : arguments_.get_items("--vhost-user")) {
      Attachment attachment = Attachment::parse(text).value();
      attachment.path = std::filesystem::absolute(attachment.path).lexically_normal();
      if (sockets_.contains(attachment.path)) {
        return absl::InvalidArgumentError("--vhost-user has the path " + attachment.path + " more than once");
      }
      FEDPOOL_RETURN_IF_ERROR(listen(add_socket(attachment, /*is_stored=*/false)));
    }
    Status status = make_directory(directory_);
    if (status.ok()) {
      lock_ = FileDescriptor(open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
      if (!lock_.is_open()) status = absl::ErrnoToStatus(errno, "cannot open " + directory_.string());
    }
    if (status.ok()) {
      tasks_.spawn(use_state_directory());
    } else if (arguments_.contains("--state-dir")) {
      return status;
    } else {
      log_warning("`volume attach` needs another --state-dir: {}", get_message(status));
    }
    return absl::OkStatus();
  }

 private:
  struct Socket {
    std::shared_ptr<const Attachment> attachment;
    bool is_stored = false;
    std::unique_ptr<Listener> listener;  // Null for a stored one whose path is unusable.
  };

  Socket& add_socket(const Attachment& attachment, bool is_stored) {
    return sockets_[attachment.path] = {std::make_shared<Attachment>(attachment), is_stored};
  }

  Status listen(Socket& socket) {
    const std::string& path = socket.attachment->path;
    auto listener = runtime_.get_network().listen("unix:" + path, [this, &socket](std::unique_ptr<Stream> stream) {
      FileDescriptor connection(fcntl(stream->get_descriptor(), F_DUPFD_CLOEXEC, 0));
      if (!keeper_) keeper_ = std::make_shared<vhost::SocketKeeper>();
      if (connection.is_open()) deliver_event_({socket.attachment, std::move(connection), keeper_});
    });
    FEDPOOL_RETURN_IF_ERROR(listener.status());
    if (arguments_.contains("--vhost-user-group")) {
      FEDPOOL_RETURN_IF_ERROR(grant_group_access(path, arguments_.get_text("--vhost-user-group")));
    }
    socket.listener = *std::move(listener);
    log_info("serving export={} with vhost-user at {}", socket.attachment->name.to_string(), path);
    return absl::OkStatus();
  }

  // listen() would wait for the exit of a predecessor, while no other guest can connect.
  Status listen_if_free(Socket& socket) {
    FEDPOOL_RETURN_IF_ERROR(free_unix_socket_path(socket.attachment->path));
    return listen(socket);
  }

  Task<> use_state_directory() {
    for (bool is_first = true; flock(lock_.get(), LOCK_EX | LOCK_NB) != 0; is_first = false) {
      if (is_first)
        log_info("`volume attach` reaches another gateway for as long as that uses {}", directory_.string());
      co_await sleep_for(runtime_, kLockInterval);
    }
    Status status = load_attachments();
    if (status.ok()) {
      auto listener = runtime_.get_network().listen(
          "unix:" + (directory_ / kControlSocketName).string(),
          [this](std::unique_ptr<Stream> stream) { tasks_.spawn(serve_command(std::move(stream))); });
      status = listener.status();
      if (listener.ok()) control_listener_ = *std::move(listener);
    }
    if (!status.ok()) log_warning("`volume attach` cannot reach this gateway: {}", get_message(status));
  }

  // One unusable attachment must not keep the gateway from the other guests.
  Status load_attachments() {
    const Result<std::string> text = read_small_file(directory_ / kAttachmentFileName);
    if (!text.ok()) return absl::IsNotFound(text.status()) ? absl::OkStatus() : text.status();
    for (const std::string& line : std::vector<std::string>(absl::StrSplit(*text, '\n', absl::SkipEmpty()))) {
      const Result<Attachment> attachment = Attachment::parse(line);
      Status status = attachment.status();
      if (status.ok() && sockets_.contains(attachment->path)) status = absl::AlreadyExistsError("its path is in use");
      if (status.ok()) status = listen(add_socket(*attachment, /*is_stored=*/true));
      if (!status.ok()) log_warning("cannot restore the attachment {}: {}", line, get_message(status));
    }
    return absl::OkStatus();
  }

  Status store_attachments() {
    std::string text;
    for (const auto& [path, socket] : sockets_) {
      if (socket.is_stored) text += socket.attachment->to_string() + "\n";
    }
    return replace_file(directory_ / kAttachmentFileName, text);
  }

  Task<> serve_command(std::unique_ptr<Stream> stream) {
    co_await sleep_for(runtime_, 1us);  // Leaves the listener's callback.
    nbd::Channel channel(runtime_);
    channel.attach_stream(std::move(stream));
    channel.set_deadline(runtime_.get_time() + kControlTimeout);
    const std::string request = (co_await read_text(channel)).value_or("");
    if (!request.starts_with(kAttachPrefix) && !request.starts_with(kDetachPrefix)) co_return;
    const Result<Attachment> attachment = Attachment::parse(request.substr(kAttachPrefix.size()));
    Status status = attachment.status();
    if (status.ok()) status = co_await change_attachment(*attachment, request.starts_with(kAttachPrefix));
    write_text(channel, get_message(status));
    co_await channel.flush_output();
  }

  // A later volume of the same name may take over a path, because the former volume is then deleted.
  Task<Status> change_attachment(Attachment requested, bool is_attach) {
    std::weak_ptr<const Attachment> ended;
    if (const auto entry = sockets_.find(requested.path); entry != sockets_.end()) {
      Socket& socket = entry->second;
      const ExportName& name = socket.attachment->name;
      const bool has_other_id = !requested.name.unique_id.empty() && requested.name.unique_id != name.unique_id;
      if (!socket.is_stored || name.pool_name != requested.name.pool_name ||
          name.volume_name != requested.name.volume_name || (has_other_id && !is_attach)) {
        co_return absl::FailedPreconditionError(fmt::format("{} serves {}{}", requested.path, name.to_string(),
                                                            socket.is_stored ? "" : " by the gateway's --vhost-user"));
      }
      if (is_attach && !has_other_id) co_return socket.listener ? absl::OkStatus() : listen_if_free(socket);
      socket.is_stored = false;
      const Status status = store_attachments();
      socket.is_stored = true;
      FEDPOOL_CO_RETURN_IF_ERROR(status);
      log_info("detached export={} from {}", name.to_string(), requested.path);
      ended = socket.attachment;
      deliver_event_({socket.attachment, FileDescriptor()});
      sockets_.erase(entry);
    } else if (!is_attach) {
      co_return absl::NotFoundError("no volume is attached at " + requested.path);
    }
    Status status;
    if (is_attach) {
      status = listen_if_free(add_socket(requested, /*is_stored=*/true));
      if (status.ok()) status = store_attachments();
      if (!status.ok()) sockets_.erase(requested.path);
    }
    while (!ended.expired()) co_await sleep_for(runtime_, 1ms);
    co_return status;
  }

  Runtime& runtime_;
  const Arguments& arguments_;
  std::function<void(vhost::SocketEvent)> deliver_event_;
  Path directory_ = get_state_directory(arguments_);
  FileDescriptor lock_;
  std::shared_ptr<vhost::SocketKeeper> keeper_;  // From the first connection on.
  std::map<std::string, Socket> sockets_;        // By path.
  std::unique_ptr<Listener> control_listener_;
  TaskScope tasks_;
};

Task<Status> send_command(Runtime& runtime, const Arguments& arguments, std::string_view prefix,
                          std::string export_name) {
  const Path path = std::filesystem::absolute(arguments.get_text("--vhost-user")).lexically_normal();
  const std::string attachment = export_name + "=" + path.string();
  FEDPOOL_CO_RETURN_IF_ERROR(Attachment::parse(attachment).status());
  std::vector<Path> directories{get_state_directory(arguments)};
  if (!arguments.contains("--state-dir")) directories.emplace_back(kServiceDirectory);
  std::string causes;
  for (const Path& directory : directories) {
    const std::string socket_path = directory / kControlSocketName;
    auto stream = co_await runtime.get_network().connect("unix:" + socket_path, kControlTimeout);
    if (!stream.ok()) {
      causes += fmt::format("; {}: {}", socket_path, get_message(stream.status()));
      continue;
    }
    nbd::Channel channel(runtime);
    channel.attach_stream(*std::move(stream));
    channel.set_deadline(runtime.get_time() + kControlTimeout);
    write_text(channel, std::string(prefix) + attachment);
    const std::optional reply = co_await read_text(channel);
    if (!reply) co_return absl::UnavailableError("the gateway has not answered, and may have made the change");
    if (!reply->empty()) co_return absl::FailedPreconditionError(*reply);
    print_line("Volume {} {} {}", export_name, prefix == kAttachPrefix ? "attached at" : "detached from",
               path.string());
    co_return absl::OkStatus();
  }
  co_return absl::UnavailableError("no gateway on this host answers; use its --state-dir, as its user or root" +
                                   causes);
}

Task<Status> attach_volume(Session session) {
  const std::vector<std::string> names = session.arguments.get_items("POOL/VOLUME");
  const Result<admin::VolumeInfo> volume = co_await session.admin.get_volume(names[0], names[1]);
  FEDPOOL_CO_RETURN_IF_ERROR(volume.status());
  co_return co_await send_command(session.runtime, session.arguments, kAttachPrefix, volume->export_name);
}

Status detach_volume(const Arguments& arguments) {
  const Result<std::unique_ptr<LinuxRuntime>> runtime = LinuxRuntime::create();
  FEDPOOL_RETURN_IF_ERROR(runtime.status());
  return (*runtime)->run(send_command(**runtime, arguments, kDetachPrefix, arguments.get_text("POOL/VOLUME")));
}

Parameter make_socket_parameter() {
  return {.name = "--vhost-user", .type = ValueType::kPath, .help = "Path of the socket", .is_required = true};
}

}  // namespace

Path get_state_directory(const Arguments& arguments) {
  if (arguments.contains("--state-dir")) return arguments.get_text("--state-dir");
  if (const std::optional directory = find_directory({{"STATE_DIRECTORY", ""}})) return *directory;
  const std::optional directory = find_directory({{"XDG_STATE_HOME", "fedpool"}, {"HOME", ".local/state/fedpool"}});
  return directory ? *directory / ("gateway-" + make_join_digest(arguments)) : kServiceDirectory;
}

Status run_vhost_listeners(const Arguments& arguments, const std::function<void(vhost::SocketEvent)>& deliver_event,
                           const std::function<void()>& report_ready) {
  const Result<std::unique_ptr<LinuxRuntime>> runtime = LinuxRuntime::create();
  FEDPOOL_RETURN_IF_ERROR(runtime.status());
  VhostListeners listeners(**runtime, arguments, deliver_event);
  FEDPOOL_RETURN_IF_ERROR(listeners.start());
  report_ready();
  (*runtime)->run((*runtime)->wait_for_termination_signal());
  return absl::OkStatus();
}

Parameter make_state_directory_parameter() {
  return {.name = "--state-dir",
          .type = ValueType::kPath,
          .help =
              "The gateway's directory for its identifier and 'fedpool volume attach' [default: in "
              "~/.local/state/fedpool, or "
              "/var/lib/fedpool-gateway for the service]",
          .value_name = "DIR"};
}

Command make_volume_attach_command(const Parameter& export_name) {
  return {.name = "attach",
          .summary = "Serve a volume to a virtual machine on this host, with vhost-user-blk",
          .details =
              "The running gateway creates the socket, and again after each restart. The socket never serves a "
              "later volume of this name. Succeeds if the volume is attached there.",
          .example = "db/disk --vhost-user /run/fedpool/db-disk.sock",
          .parameters = {export_name, make_socket_parameter(), make_state_directory_parameter()},
          .run = run_in_session<attach_volume>};
}

Command make_volume_detach_command(const Parameter& export_name) {
  return {.name = "detach",
          .summary = "Remove a socket of 'fedpool volume attach'",
          .details = "Also closes its connections. The requests of a running guest wait until it is attached again.",
          .example = "db/disk --vhost-user /run/fedpool/db-disk.sock",
          .parameters = {export_name, make_socket_parameter(), make_state_directory_parameter()},
          .run = detach_volume};
}

}  // namespace fedpool::cli
