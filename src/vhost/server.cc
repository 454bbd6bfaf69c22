#include "vhost/server.h"

#include "base/log.h"

namespace fedpool::vhost {
namespace {

// A migration on one host needs two.
constexpr size_t kMaxConnectionsPerSocket = 8;

}  // namespace

Server::Server(LinuxRuntime& runtime, client::VolumeCatalog& catalog, nbd::Server& nbd_server,
               nbd::ServerOptions options)
    : options_(std::move(options)),
      context_{runtime, std::bind_front(&client::VolumeCatalog::open_volume, &catalog), nbd_server, options_} {}

Server::~Server() {
  for (Entry& entry : entries_) entry.connection->keep_attachment();
}

void Server::handle_event(SocketEvent event) {
  const auto& [attachment, socket, keeper] = event;
  // The same front end may have closed one of these, and two devices must not use its rings.
  entries_.remove_if([&](const Entry& entry) {
    return entry.attachment == attachment && (!socket.is_open() || entry.connection->is_disconnected());
  });
  if (!socket.is_open()) return;
  const bool is_full =
      std::ranges::count(entries_, attachment, &Entry::attachment) >= ptrdiff_t{kMaxConnectionsPerSocket};
  const auto entry = entries_.emplace(entries_.end());
  entry->attachment = attachment;
  const auto destroy = [this, entry](const Status& cause) {  // Its last statement destroys the captures.
    if (!cause.ok() && close_log_.try_acquire(context_.runtime.get_time())) {
      log_warning("closing a vhost-user connection to export={}: {}", entry->attachment->name.to_string(),
                  get_message(cause));
    }
    entries_.erase(entry);
  };
  if (is_full) return destroy(absl::ResourceExhaustedError("the socket has too many connections"));
  entry->connection = std::make_unique<Connection>(context_, std::move(event), destroy);
}

}  // namespace fedpool::vhost
