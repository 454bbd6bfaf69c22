# Journal

One entry per design decision: the problem, the options with their numbers, what failed, and the choice. Current figures
are in [docs/](../docs). [bugs/](bugs/README.md) has the entries on single bugs, by mechanism.

Read these first:

1. [data-path](data-path.md): why a gateway orders the I/O, and no election lies on its path.
2. [market](market.md) and [pool-manager](pool-manager.md): how pools buy their share and repair themselves.
3. [store-layout](store-layout.md) and [shaper](shaper.md): what a request costs a disk, and how a server keeps each pool's latency.
4. [holders](holders.md), [host-record](host-record.md) and [explicit-recovery](explicit-recovery.md): when a replica that may have lost writes
   counts again.
5. [simulation](simulation.md) and [judging-by-promises](judging-by-promises.md): how the guarantees are checked.

| Area | Entry | Subject |
|---|---|---|
| Data path | [data-path](data-path.md) | Replication without failover; unacknowledged writes of a former owner |
| | [holders](holders.md) | Former members, the recovery rule, removals and learners |
| | [resumption](resumption.md) | Serving after a reboot without a manager |
| | [host-record](host-record.md) | Detecting an old disk across a reboot |
| | [reserved-space](reserved-space.md) | Undo space per grant; nothing borrows space |
| | [settlement-plan](settlement-plan.md) | The settlement as a pure function, checked exhaustively |
| | [incomplete-blocks](incomplete-blocks.md) | Why a block changes only once after a host is restored |
| | [tail-limit](tail-limit.md) | At most 256 writes above the watermark |
| | [progress-timeouts](progress-timeouts.md) | One timeout that follows progress |
| | [volume-width](volume-width.md) | How many shards a volume gets; 20,000 volumes per pool |
| | [failed-writes](failed-writes.md) | Void versions without a timer; fair turns for gateways; export names |
| | [shared-gateway](shared-gateway.md) | Memory and pacing of large requests |
| | [wide-pools](wide-pools.md) | Catalog deltas, shard bitmaps and shared lookups |
| | [store-layout](store-layout.md) | Four disk layouts and their device cost |
| | [store-cells](store-cells.md) | A write cost that does not depend on fill or age |
| | [snapshots](snapshots.md) | Slots, cuts and the history task |
| | [clones](clones.md) | Holes against zeros, flattening, and holds across pools |
| | [rollback](rollback.md) | Closing a volume, and stopping a paused runner |
| | [encryption](encryption.md) | The cipher, its cost, and the life of a key |
| | [busy-links-and-repair-bursts](busy-links-and-repair-bursts.md) | Hedges after a reply; spreading the starts of repairs |
| | [slow-hosts](slow-hosts.md) | Why a late host causes no moves |
| | [snapshot-space](snapshot-space.md) | Allowances, the limit and expiry |
| | [store-links](store-links.md) | Keeping a replaced block by reference |
| | [last-writer](last-writer.md) | Why no write takes effect twice |
| | [migrating-guests](migrating-guests.md) | A guest's identity, claim and memory across migrations |
| | [snapshots-after-faults](snapshots-after-faults.md) | What snapshots and clones do when blocks are lost |
| | [scrambled-device-ends](scrambled-device-ends.md) | Hiding tenant data from the host's probes |
| | [key-ownership](key-ownership.md) | Which cluster may destroy keys |
| | [log-device](log-device.md) | An optional second device for commits |
| | [exclusive-volumes](exclusive-volumes.md) | A single writer, enforced by the members |
| | [rate-division](rate-division.md) | One budget and one limit over many gateways |
| | [link-rates](link-rates.md) | Network links as a third resource |
| | [missed-windows](missed-windows.md) | The causes of the last missed windows |
| | [late-causes-and-usage](late-causes-and-usage.md) | The stages of a request; counting each request once |
| | [full-size-run](full-size-run.md) | Where the time goes on 18,000 servers |
| | [congestion-collapse](congestion-collapse.md) | Why an overloaded network stayed overloaded |
| | [store-background-work](store-background-work.md) | Pacing, caching, backfill on full disks, defragmentation |
| | [store-write-cost](store-write-cost.md) | Where the extra units go; packed blocks; the overload by mixed writes |
| | [write-overhead](write-overhead.md) | Keeping the promise when a write costs more than its grant |
| | [store-index](store-index.md) | Index pages read on demand: restart time, memory, deletion, conversion of old disks |
| | [store-cpu](store-cpu.md) | Profile of the store in a server, large transfers, restart time |
| | [store-on-files](store-on-files.md) | Host cost of durable writes, large writes, metadata redundancy |
| | [shaper](shaper.md) | Scheduling, hedging and latency admission |
| | [busy-repair](busy-repair.md) | Hedges, standby space and repair time on a full fleet |
| | [repair-start](repair-start.md) | Why real hosts missed windows that the simulation met |
| | [repair-pacing](repair-pacing.md) | Delay-based pacing against declared rates on shared links |
| | [jitter](jitter.md) | Hedge delay, a second standby, backup links and late servers |
| | [sparse-traffic](sparse-traffic.md) | The roofline of a request that shares no wake-up or packet |
| | [black-holes](black-holes.md) | Paths that drop large packets |
| | [standby-space](standby-space.md) | Writes of 2-copy pools that waited for a repair |
| | [random-scenarios](random-scenarios.md) | Starvation, admission and hot reads in generated scenarios |
| | [lost-blocks](lost-blocks.md) | Moving a shard with a block that has no intact copy |
| | [large-disks](large-disks.md) | Catch-up, fences, repair and scrub at 1.5 TB |
| | [hot-blocks](hot-blocks.md) | Writes that wait for the same block |
| | [vhost-user](vhost-user.md) | vhost-user-blk; requests in flight across a crash and a migration |
| | [nbd-server](nbd-server.md) | The NBD front end |
| | [slo-causes](slo-causes.md) | Each missed window traced to its cause, with a counterfactual |
| Control plane | [market](market.md) | Bids, prices and packing |
| | [sold-write-cost](sold-write-cost.md) | One cost function; admission by the tail; the rack reserve |
| | [stranded-resources](stranded-resources.md) | Selling 85% in any arrival order; each price by itself |
| | [pool-manager](pool-manager.md) | Repair, moves and bidding storms |
| | [incremental-manager](incremental-manager.md) | Passes that cost what changed |
| | [full-fleet-repair](full-fleet-repair.md) | Making room at 90% sold |
| | [read-shares](read-shares.md) | Freeing IOPS and capacity for a repair without moving data |
| | [repair-time](repair-time.md) | Slow-disk detection, the choice of sources and destinations, the order of bidders, and the optimum |
| | [starved-storm](starved-storm.md) | A repair storm on a host that is short of CPU |
| | [consensus](consensus.md) | Raft on disks that may be old or cloned |
| | [membership](membership.md) | Gossip within and between racks |
| | [scale](scale.md) | What failed on the way to 18,000 servers |
| | [disk-evidence](disk-evidence.md) | Six voters, evidence that a disk is current, and rebuilds that lose no volume |
| | [explicit-recovery](explicit-recovery.md) | Why `server remove` changes no quorum |
| | [abandoned-logs](abandoned-logs.md) | Why a recovery is final |
| | [overload-relief](overload-relief.md) | How soon a write overload is relieved |
| | [deletion-and-names](deletion-and-names.md) | Confirmation without exceptions; short export names |
| | [control-cost](control-cost.md) | Control paths that grew with the pool, the fleet or its age |
| | [mass-attachment](mass-attachment.md) | The feedback loops of many attachments on busy processors |
| | [one-control-plane](one-control-plane.md) | Deleting the switch at 720 servers |
| | [overload](overload.md) | The feedback loops that kept a large fleet saturated, and the cost of an idle server |
| | [repair spread](repair-spread.md) | Over how many servers and racks to spread a pool |
| Speed | [baseline](baseline.md) | The commit that later versions are measured against |
| | [speed-prototypes](speed-prototypes.md) | Profiles, Vitastor, and prototypes of a faster data path; why not io_uring, UDP or leases |
| | [speed-benchmark](speed-benchmark.md) | A cheap client, encrypted links and a measured roofline |
| | [request-path](request-path.md) | The gateway's request path, and each step by itself |
| | [server-path](server-path.md) | Where a server's time goes, and why it has one thread |
| | [threads-per-volume](threads-per-volume.md) | I/O threads for small requests; polling within half of a host's processors |
| | [threads-per-pool](threads-per-pool.md) | A gateway's waits for a processor |
| | [host-record-group-sync](host-record-group-sync.md) | One flush for the host records of all servers of a host |
| | [config-pacing](config-pacing.md) | Spreading the configs that follow the failure or return of a rack |
| | [full-disk-lateness](full-disk-lateness.md), [full-disk-overload](full-disk-overload.md) | Full disks before and after a rack failure |
| | [cold-wake-ups](cold-wake-ups.md) | Synchronized commits, huge pages for the code, and the result on 1,000 servers |
| | [tls-records](tls-records.md) | One record layer for all TLS streams |
| | [event-loop](event-loop.md) | The event loop and peer links |
| | [data-path-speed](data-path-speed.md) | The roofline, and each optimization by itself |
| | [polling](polling.md) | When an event loop polls, on fast and on slow devices |
| | [small-requests](small-requests.md) | Batching, polling in servers at queue depth 1, encryption and huge pages |
| | [large-transfers](large-transfers.md) | I/O threads in the gateway, page faults, and why there is no `vmsplice` |
| | [wide-workloads](wide-workloads.md) | Image copies, trims and block status |
| Operation | [command-line](command-line.md) | Command line, configuration and HTTP |
| | [versions](versions.md) | Refusing earlier releases; version ranges; stored data |
| | [version-gate](version-gate.md) | When an upgrade rack by rack starts its new protocol |
| | [addresses-and-peer-discovery](addresses-and-peer-discovery.md) | The advertised address, names and the peer cache |
| | [cold-start](cold-start.md) | Clients that arrive before the first election |
| | [pool-listing](pool-listing.md) | Listing thousands of pools |
| | [server-identity](server-identity.md) | Changed racks, duplicate names, and the state of a pool without a manager |
| | [status-cache](status-cache.md) | One status for all HTTP requests; the dashboard in an outage |
| | [tenant-access](tenant-access.md) | A socket and a token per pool |
| | [retention](retention.md) | Restorable deletion without a wall clock |
| | [unattended-operation](unattended-operation.md) | Automatic removal, churn, and durability at the customer's failure rate |
| | [hosts](hosts.md) | One process per disk, and a grace period per host |
| | [maintenance](maintenance.md) | Maintenance windows and faulty disks |
| | [slo-evidence](slo-evidence.md) | SLO windows, gateway stalls, attachments and the pool count estimate |
| | [least-privilege](least-privilege.md) | Gateway credentials, secret rotation, and clients that survive a gateway restart |
| Verification | [simulation](simulation.md) | The seeded simulator and the bugs that it found |
| | [judging-by-promises](judging-by-promises.md) | Checks without the product's quorum rules, and verdicts on the proofs |
| | [seed-campaign](seed-campaign.md) | What the long run of seeds found |
| | [slo-evaluation](slo-evaluation.md) | Incompressible data, full disks and aging by tenant requests |
| | [one-test-harness](one-test-harness.md) | One fleet class; [what became of each script](deleted-reproduction-scripts.md) |
| | [simulated-front-ends](simulated-front-ends.md) | NBD connections in the simulator |
| | [history-check](history-check.md) | Recorded client histories on real processes |
| | [independent-scenarios](independent-scenarios.md) | Scenarios written after the tuning |
| Releases | [design-review](design-review.md) | Which special cases to delete, and what became of each proposal |
| | [fix-costs](fix-costs.md) | What the fixes of 0.4.1 cost in speed |
| | [fix-costs-0.6.0](fix-costs-0.6.0.md) | What the fixes of 0.6.0 cost in speed |
| | [figures-before-0.5.0](figures-before-0.5.0.md) | Admission, large disks, wide pools and fault tests that were not measured again |
| | [figures-0.3.0](figures-0.3.0) | The measurements of 0.3.0, with Ceph, Vitastor and 18,000 processes |
