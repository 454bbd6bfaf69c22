#pragma once

#include "cli/command.h"
#include "rpc/endpoint_factory.h"
#include "runtime/linux_runtime.h"

namespace fedpool::cli {

// Fails with a usage error if `arguments` lack --join.
Status require_join_addresses(const Arguments& arguments);

// Reads the file of --secret-file, and returns the options of an endpoint without a listener.
Result<rpc::EndpointOptions> load_endpoint_options(const Arguments& arguments);
// Applies each change of the file to `secret` and its copies. Also reviews the links of `endpoint`, unless it is
// nullptr.
Task<> follow_secret_file(LinuxRuntime& runtime, std::string path, rpc::ClusterSecret secret, rpc::Endpoint* endpoint);

// Returns --busy-poll, which servers and gateways share.
Parameter make_busy_poll_parameter(std::string default_value);
Parameter make_link_rate_parameter();

}  // namespace fedpool::cli
