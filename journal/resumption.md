# Resuming after a reboot without a manager

## Problem

Members kept configs and fences in memory, so a rebooted one served nothing until a manager readmitted it. Without a voter
quorum, a shard was unreadable even with every replica running, and `server confirm` did not help.

`--focus absent_racks` failed 5 of 400 seeds from 5000 (simulated). We expected one cause and found three:

| Case | Seeds | Outcome |
|---|---|---|
| Two copies without a standby, three voters, one of them absent and one rebooted | 4 | Impossible. The oracle excused only a hidden *majority* of the shard, but a repair needs just half. |
| Two of three replicas and four of six voters have rebooted, and elect no manager | 1 | Not solved here. The same symptom in a later seed had voters with two different voter lists. |
| Every replica runs, and three of six voters are absent | 0; seen in an earlier batch | Served now |

So the proof removes most failing seeds, and the mechanism serves a case that the seeds rarely draw.

## Options

Compared on paper.

| Option | Result |
|---|---|
| Place the voters so that a majority of a shard's racks includes a voter quorum | Holds on three racks, with two voters in each. With four racks or more, two shards can have disjoint majorities, and one group cannot have a quorum in both. |
| The reachable servers issue a config | Its number may collide with one that the absent voters have committed. |
| Reads without an owner, from members that accept no writes | The last write to an idle shard is above the watermark. Even on every replica it is not final: synchronization may have spread it after a gateway had rewritten the previous value on the absent standby alone. Only a higher epoch settles that, so the busiest blocks would stay unreadable. |
| A boot count in the epoch | An old disk rolls it back, and it does not reveal a later config. |
| Make every fence durable | One device write per change of owner. |
| **A durable generation per grant, and a poll of the peers** | Chosen. One metadata commit per member and config, and one per 65,536 changes of owner. Settlement and synchronization run unchanged. |

Recording only the configs that change the voters is not enough. After any hidden convergence, a standby would discard
writes that were acknowledged under the older config, and any hidden epoch would outrank them.

The commit starts when the config arrives, while the gateway is still learning that its epoch has ended. The first fence
under a config can still wait for it. We did not measure that on real disks.

## What the incarnation in the config had protected

Reviewing the first draft gave four further hazards, since one config number can now span a reboot. Only the first has a
directed test.

| Hazard | Rule |
|---|---|
| A deposed gateway, or a write that counts a copy which was then rolled back | The second poll makes a majority refuse the old generation before the recovery starts. |
| A fence or synchronization has one answer from before the reboot, and gets the next after the poll | A poll changes the peer's token, and a caller repeats the round in which it sees a new token. A gateway of 0.3.0 does not, so an old disk and one call that is delayed for the whole reboot can still mislead it. |
| A paused synchronization continues with a source that has since rebooted | An unverified member refuses callers that do not know of its state. |
| A clone runs beside the original | Only a process at the config's address resumes. |

## Results

All simulated, on a shared host. Ordinary seeds rarely leave a member waiting for 10 s, so every fifth one shortens that to
100 ms. A temporary build did so in every seed, and let managers readmit only during 200 ms of every 4 s.

| Seeds | Resumptions | Failures |
|---|---|---|
| 400 default | 90 | 0 |
| 400 of `absent_racks` | 171 | 3, none of safety: two without an election among four of six voters, and one with a block that a failed write hides, in a pool reported as only degraded |
| 800 of `absent_racks`, after further changes to the elections | 347 | 1, again a hidden block |
| 900 on the temporary build: default and five focuses | 4,405 | 0 |

## Open

If a rebooted member and the absent ones are half of a shard's voters but no majority of the pool's, no later config can
exist, and the proof does not apply. That takes three of six voters absent and a member that is no voter. The reachable
voters' logs could show it, but the member's old disk could still hide a generation. The shard waits for `server confirm`.
So does a member whose peers have no record yet. One that reboots into another rack or address waits for a manager.
