#pragma once

// The version gate of an upgrade rack by rack. ClusterRecord.protocol_version rises once every server that is not
// removed has reported that version, including the servers that are down. A server that the listing has missed cannot
// harm the others, because they then refuse their links to it.

#include <span>

#include "membership/membership.h"

namespace fedpool::directory {

// Publishes the highest protocol version that all of `servers` support, if that raises the cluster's.
void raise_protocol_version(membership::Membership& membership, std::span<const proto::ServerRecord> servers);

// Runs on the directory's leader until it is cancelled. It sends nothing while a server in the local view lacks a
// higher version.
Task<> follow_server_versions(Runtime& runtime, rpc::Endpoint& endpoint, membership::Membership& membership,
                              Address local_address);

}  // namespace fedpool::directory
