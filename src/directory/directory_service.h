#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "consensus/group_host.h"

namespace fedpool::directory {

// The part of the directory that runs on every server: it serves cluster initialization, and the directory's methods
// while this server is one of its voters.
class DirectoryService {
 public:
  virtual ~DirectoryService() = default;
};

// `join_addresses` are those of the server. `handle_new_cluster` runs once this server has founded a cluster, and may
// be null. The references must outlive the result.
std::unique_ptr<DirectoryService> start_directory_service(Runtime& runtime, rpc::Endpoint& endpoint,
                                                          membership::Membership& membership,
                                                          consensus::GroupHost& host, store::MetadataStore& metadata,
                                                          std::vector<Address> join_addresses,
                                                          std::function<Task<Status>()> handle_new_cluster = nullptr);

}  // namespace fedpool::directory
