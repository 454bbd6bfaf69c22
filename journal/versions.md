# Refusing earlier releases, and a version on every link

## Problem

Releases 0.3.0, 0.4.0 and 0.4.1 could run in one cluster, and all sent wire version 1 without a release number. The code
inferred a peer's age from what it omitted: an empty gateway name, absent disk evidence, a report with sequence 0, a fence
without resumptions, `kUnimplemented`, or an `accepts_*` flag. A search found 56 comments on such cases in 33 files.

20 of the 365 bug entries are about mixed versions ([bugs/mixed_versions](bugs/mixed_versions)). Several could not be fixed,
because the old program was the one that misbehaved: a gateway of 0.3.0 could not be revoked, and the seal of one of 0.4.0
hid a block. One fix for old gateways made a rebooted server's reads fail where 0.4.0 had served them.

## Options

| Option | Result |
|---|---|
| Keep the inference | Every change of the protocol needs a further case, and the unfixable bugs stay. |
| Refuse 0.3.0 and 0.4.0, and run beside 0.4.1 | Impossible at the handshake, where the three look the same. It would also keep the old meaning of `server remove` in the cluster. |
| Keep wire version 1, and exchange versions in the first call | An old peer would pass the handshake, and could send data frames and gossip before any refusal. It would report an unknown method, and no version. |
| Wire version 2, with the release and a range of protocol versions in the Hello message | Chosen. Every earlier release already prints both wire versions. The range is covered by the handshake's MAC, and costs no round trip. |
| Also a cluster version that the directory commits | Not built. No feature needs it yet, and each server's range is in its gossip record, from which a later release can derive it. |

The release is sent as three numbers. The Hello message is read before authentication, so no text of a stranger reaches the log.
The price is that anyone who reaches the port learns the release.

The cost for operators is one stop of the cluster.

## What was deleted

| Mechanism | Its purpose |
|---|---|
| The record of unnamed gateways and their hosts | To make `gateway revoke` fail if it might have missed one |
| `knows_former_role`, and the extra convergence after a former member left | A former member of 0.3.0 took writes |
| `full_history_number` | To show a dropped member to 0.3.0 only |
| `learned_number` | To keep a manager of 0.3.0 from completing a move |
| Intact survivors, and the loss that was accepted for outdated survivors | Two rules for a removed majority beside 0.3.0 |
| Fences without resumptions, and the copy of deferred writes by a confirmed replica | Gateways of 0.4.0 |
| Shard lists in Raft entries, snapshots and layouts; three `accepts_*` or `omits_*` fields | Readers without bitmaps |

`src/replication` lost 107 lines, `src/pool` 73 and `src/server` 162. All of `src` lost 318, including the new version code,
and the tests lost 1,471.

## Stored data

Only two fields of stored configs needed a conversion, which `convert_stored_config` does when a snapshot, a Raft entry or a
member's layout is loaded.

My first plan was a format number in each config, because a destination without `knows_former_role` would otherwise look the
same in an old config and in a new one. Giving the role a new enum value does that without a field: the old value marks an old
config, and the conversion is idempotent.

One inference went without a replacement. After `server confirm`, a disk counted as continuing a member that had last run 0.3.0.
Such a member now rejoins as unverified, and recovers from its peers like any other after a reboot.

`tools/harness/stored_states.py` stops a cluster of 0.4.1 in seven states. Each is opened twice: from an archive, at new addresses and
without shared memory, and in place. All passed at once, so I checked that they can fail. A build that ignored stored seals
returned the failed write in both tests of that state. Temporary log lines showed the old destination role on every server of the
cancelled move, and reversible writes on all three replicas of the undo logs.

The cancelled move took four attempts to produce. Cancelling the drain does not cancel its move, nor does draining the destination.
Killing the destination does, but a stopped replica must prevent the convergence, and that needs two further voters.

## Errors across a link

Two callers recognized an error by a substring of its message: a lost block, and the revocation of the calling gateway. With
releases side by side, a reworded message would silently change their behaviour. An error response now carries the payloads of
its `absl::Status`, and both test a payload. A fixed reason code in the frame header would have been smaller, but the revocation
needs the gateway's name.

## A wrong test

`LostQuorum.RebuiltGroupAdoptsWhatItsOnlySurvivorMissed` failed with lost data after the deletion. The smaller messages had
changed the simulated placement, and the six voters that it removes now held all five copies of one shard. It now drains one
replica of such a shard first, and still verifies every block.
