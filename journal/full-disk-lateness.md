# Late requests on full disks without a failure

## Problem

On `full_disk_repair` at a write cost of 1, release 0.5.0 had 9% to 20% of its requests late before the failure, and 0.4.1 had 1.0% to 1.6%.

## Where the time goes

**The disks are not the cause.** The tenants send 14,592 requests a second.

| Device units per second | Before the failure | After it |
|---|---|---|
| The devices have | 72,000 | 65,800 |
| The requests need, if writes share requests perfectly (calculated) | 29,100 | 29,100, and the repair |
| The same at one unit per request at least (calculated) | 45,100 | 45,100, and the repair |
| 0.5.0 uses (simulated) | 59,600 | 65,000 |

In simulated time 0.001% of the requests are late before the failure. A write of 0.60 units to a full disk costs 0.15 more for tails and the journal, and 0.70 for
its write-back (measured).

**The processors are.** All of the following is **measured** on a shared machine, whose speed varied by a factor of 1.8 with its other load.

| Fleet | Idle cores | 0.5.0 and later: server µs per request; late | 0.4.1 |
|---|---|---|---|
| Full size on 16 cores, one run each | 4.3 and 5.2 | 561 to 585; 0.03% to 0.06% | 494 to 516; 0.00% |
| Two quarters that share 6 cores, two runs | Below 1.4 | 498, 528; 1.5%, 3.2% | 433, 442; 0.6%, 1.1% |

The scenario needs 12 of its 16 cores here, so a host that is a quarter slower saturates. Since [cells](store-cells.md), every overwrite on a full disk is written
back. Those are two thirds of the device operations, and each has a permit, a wake-up, a relocation record and a second update of the index.

## Options

The changes that lowered the CPU time are in [store-cpu.md](store-cpu.md#sparse-traffic-and-full-disks), [sparse-traffic.md](sparse-traffic.md) and
[host-record-group-sync.md](host-record-group-sync.md). [full-disk-overload.md](full-disk-overload.md) covers the time after the failure.

| Also tried | Result | Decision |
|---|---|---|
| No additional lead time for write-backs; three commits in flight; shorter batches under contention | Simulated with stalls: the worst window of the 12 ms pool goes from 1.9% late to 1.5%, 1.4% and 1.3%. No gain in CPU time on real processes. | Within the noise |
| A log of 10% of the device instead of 7%, and up to 60% of the free cells | Simulated, 85% full: 1.67 to 1.60 units per write | It takes the headroom for bursts, and a large disk is limited by memory anyway. |
| Overwrites from 16 KiB, or from 32 KiB, become strays | 1.77 and 1.80, because they take the cells of the log | Worse |
| Strays split a commit, so that its last blocks have an inline tail | 67% full: 1.21 either way. It uses up the tail areas sooner. | No gain |
| Write-backs share a sync instead of being durable each (commit e3132dfd) | The same units, with at most one sync for 16 write-backs. It passed the crash tests with a new planted bug. | Not measured on a real disk, and no help on tmpfs |

A wrong guess was that the data files of the runs had been on the system disk. Half of the fleet makes 44,000 requests a second there, in both releases, because
ext4 adds an inode write and a flush to each durable write. The shared sync should remove about a third of them.
