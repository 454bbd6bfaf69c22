#pragma once

#include <memory>

#include "server/server.h"

namespace fedpool::client {

// For server::ComponentFactories::make_task_runner. The runner acts as a gateway, with links of its own, while it has
// tasks. `runtime` and `options` must outlive it.
std::unique_ptr<pool::TaskRunner> make_server_task_runner(Runtime& runtime, const server::ServerOptions& options);

}  // namespace fedpool::client
