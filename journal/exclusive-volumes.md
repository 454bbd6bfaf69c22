# Exclusive volumes

## Problem

In a trial as a hosting provider, one volume booted on two hosts. The pool stayed healthy, and both guests failed their
verification after about 20 s. Epochs order the writes of several gateways, but any gateway may take an epoch. A single
writer must also migrate live, and be taken from a dead host without trusting a clock.

## Where the holder is stored

These options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Refuse the fence of a second gateway | Readers and snapshot tasks fence too. Each shard decides alone, so two hosts can each win some. |
| A lease that the holder renews | Safety would rest on clocks, and a paused gateway would lose its guest's disk. |
| The manager's list of attachments | It expires after 30 s, and no member sees it. |
| A record in each shard's seal or control block | It needs no manager, but a claim must then commit in all shards atomically, and needs its own recovery. |
| The holder's name in the catalog | Chosen. Members already store the catalog, a change is already confirmed on every majority, and `cluster recover` already merges it. |

The cost: a change of the holder needs a manager and a majority of every shard of the pool. The holder's writes need neither.

A record is stamped with the pool's revision, and not with a counter of the volume. A recovery can lose a claim that a
gateway still remembers. It skips 2^32 revisions, so the recovered catalog wins everywhere without a further rule.

## What a refusal by the members does not cover

| Case | Mechanism | Planted bug that shows it |
|---|---|---|
| A replica misses the release, and stores a late write. The majority refuses it, but the next settlement finds it in the tail and completes it. | The release fences every shard, which voids the old epoch. Each fence returns the record, so a later epoch of the old holder sends no write. | `exclusive.release_without_fence` |
| The released host returns while the volume is free, and its guest reconnects. That looks like any new client. | The catalog lists the released gateway until `--cancel`. | `exclusive.claim_after_release` |
| A gateway sends its yield, restarts and writes, and the yield is committed afterwards. Or the operator cancels a release too early. | A gateway that loses the volume under a connected writer does not claim it again for that writer. | `exclusive.claim_after_loss` |
| A gateway has an open epoch when the volume becomes exclusive. | Here only the members know. They answer "superseded", which needed no new reply status. | `exclusive.member_admits_any_writer` |

A boot identifier in the holder's name would replace `--cancel` for local guests, but not for TCP clients, which outlive the
gateway's host.

## When a claim starts and ends

NBD has no read-only attachment, so the first write claims, and readers never do.

- Ending a claim after an idle period would let a second guest take the disk of an idle one.
- Ending it when the queues of a vhost-user device stop would do so at each pause and reboot of a guest. The queues stop
  with dirty logging enabled only during a migration, so that is the signal.
- NBD has no such signal. A migration's destination and a second boot send the same bytes, so the write waits 10 s for the
  source to disconnect. That timeout selects only between waiting and an error.
- Counting every NBD connection would let a backup reader end the claim while a guest reconnects after a gateway restart.
  So only a connection that has written counts. In exchange, the claim of a guest that exits without a write since that
  restart stays, until another writer on that host finishes or the operator releases it.
- The first version took any closed socket for the end of a writer. A review found that a TCP keepalive timeout then ends a
  claim, so over TCP only `NBD_CMD_DISC` does.
- A yield first asks the manager for the record. Otherwise a yield that was sent during an election might be committed at any
  later time, and the next client on that host could not write without a manager.

## Figures

Real processes, six servers on four shared cores, a volume of 26 shards:

| | Ordinary | Exclusive |
|---|---|---|
| First write of a connection, median and maximum of 15 | 4.6 ms, 20 ms | 20 ms, 34 ms |
| `volume release` after the gateway was killed, once | | 58 ms |

Later writes cost a member one comparison of revisions and one of names; that was not measured.

## Claims per client

Testers of 0.5.0 broke both the holder's name and the inference from dirty logging
([name](bugs/guests/claim-of-a-name.md), [pause](bugs/guests/claim-and-pause.md)).

| Question | Choice | Rejected |
|---|---|---|
| What tells gateways apart | A random number in the state directory, mixed with the machine ID | The boot ID strands each claim at a reboot. The process needs a manager after each restart. |
| What tells NBD clients apart | [The peer's process or host](bugs/guests/nbd-clients-of-one-gateway.md) | The connection, because a client may open several. |
| A stopped guest | It keeps writing rights, and only permits a takeover with a fence | A yield makes each resume depend on a manager. |
| A holder that does not reconnect | Its gateway's other clients wait 3 s | Waiting for good needs an operator after each crash of a host. A late holder is refused, so the timeout selects only who writes. |

## Not covered

- An NBD client that another gateway's claim has refused can write once the volume is free.
- A move or a restored disk relies on the manager to deliver the catalog, as for a deleted volume. A synchronization does
  not carry the record.
