#pragma once

#include <map>

#include "base/units.h"
#include "consensus/raft_config.h"
#include "consensus/raft_log.h"

namespace fedpool::consensus {

// What a replica may assume about servers, itself included.
class PeerView {
 public:
  virtual ~PeerView() = default;

  // Affects liveness only.
  [[nodiscard]] virtual bool is_responsive(ServerId server_id) const = 0;
  // A confirmed recovery plan lets this group continue without the server, whose messages are no longer delivered.
  [[nodiscard]] virtual bool is_lost(ServerId server_id) const = 0;
  // The server answers under a new identity, so the disk of `server_id` is lost.
  [[nodiscard]] virtual bool is_replaced(ServerId /*server_id*/) const { return false; }
  // Replaces the address of `server` if a later one is known.
  virtual void update_address(proto::ServerRef& /*server*/) const {}
};

// A replica's disk may be old, so each session starts by collecting the log positions of the other voters. They bound
// what earlier sessions can have helped to commit.
class RaftRecovery {
 public:
  RaftRecovery(ServerId local_id, const PeerView& detector) : local_id_(local_id), detector_(detector) {}

  // `message` must have been sent after its sender had stored the local session number.
  void add_report(const proto::RaftMessage& message);
  [[nodiscard]] bool has_report(ServerId server_id) const { return reports_.contains(server_id); }

  // Whether a log that ends at `position`, with `config` in force, has every entry that was committed with the help of
  // an earlier session.
  [[nodiscard]] bool is_log_complete(LogPosition position, const proto::RaftConfig& config) const;
  // Whether other voters' logs prove is_log_complete(). A lost or replaced voter, or one without a log, may have
  // been the only other one that knew of a later config, and the only voter of a group has nobody to ask.
  [[nodiscard]] bool is_conclusive(LogPosition position, const proto::RaftConfig& config) const;

 private:
  struct Report {
    LogPosition position;
    LogPosition recovered_position{UINT64_MAX, UINT64_MAX};  // Of the messages that were sent after a recovery.
    bool is_log_empty = false;
  };

  ServerId local_id_;
  const PeerView& detector_;
  std::map<ServerId, Report> reports_;
};

}  // namespace fedpool::consensus
