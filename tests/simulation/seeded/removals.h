#pragma once

// The operator's use of `server remove` on running servers, and of `cluster recover`.

#include "simulation/seeded/fault.h"

namespace fedpool::simulation {

// Cuts off any set of servers, with some gateways, and removes them while they run. No check makes an exception for it.
Task<> remove_running_servers(Fault fault);

// Repeats those removals, adds a replacement for each server, and stops those that would exit. Fails while one remains.
Status retire_removed_servers(RunContext& context);

// Runs `server confirm` for each server whose disk is intact.
void confirm_intact_disks(RunContext& context);

// Runs `cluster recover`, and confirms the plan. Aborts if that gives up a disk which still exists. No scenario that
// calls it destroys every copy of a write, so the histories must stay linearizable.
void run_recovery(RunContext& context);

// Aborts if a recovery has given up writes of a shard in which the lost disks were no write quorum.
void check_accepted_losses(RunContext& context);

}  // namespace fedpool::simulation
