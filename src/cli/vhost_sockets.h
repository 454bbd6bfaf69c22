#pragma once

// The vhost-user sockets of a gateway, and the commands that change them.
//
// A gateway's state directory holds the file `attachments`, and the socket on which `volume attach` and `volume detach`
// reach it. Of several gateways with one directory, the one that holds its lock uses it.

#include <filesystem>
#include <functional>

#include "cli/command.h"
#include "vhost/attachment.h"

namespace fedpool::cli {

std::filesystem::path get_state_directory(const Arguments& arguments);

// Listens on the sockets of --vhost-user and of the state directory until SIGTERM. It blocks, so give it its own
// thread. Calls `report_ready` once the sockets listen.
Status run_vhost_listeners(const Arguments& arguments, const std::function<void(vhost::SocketEvent)>& deliver_event,
                           const std::function<void()>& report_ready);

Parameter make_state_directory_parameter();
Command make_volume_attach_command(const Parameter& export_name);
Command make_volume_detach_command(const Parameter& export_name);

}  // namespace fedpool::cli
