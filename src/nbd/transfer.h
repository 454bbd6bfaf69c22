#pragma once

#include "base/pool_quota.h"
#include "nbd/negotiation.h"

namespace fedpool::nbd {

struct Credential {
  std::string identity;
  client::CredentialKey key;
};

// A connection that has selected its export, on its way to the server of another thread.
struct TransferredConnection {
  DetachedStream stream;
  std::string unread_input;
  Attachment attachment;                 // Its volume is null.
  std::optional<Credential> credential;  // Set for a TLS connection.
  PoolQuota::Charge descriptor_charge;
};

using TransferFunction = std::function<void(TransferredConnection)>;
using RouteFunction = std::function<TransferFunction(const ExportName&)>;

}  // namespace fedpool::nbd
