#pragma once

#include "cli/session.h"

namespace fedpool::cli {

// For a gateway with --key-command: destroys the keys of deleted volumes, and logs those that remain. Never returns.
Task<> prune_keys_periodically(Session session, encryption::KeyService& keys);

}  // namespace fedpool::cli
