# Reads failed in read-only mode

- **Found by:** a tester of the read-only resumption. None loses data.

| Script | Cause | Fix | Test in `ReadOnlyResumption` |
|---|---|---|---|
| `read_only_seal_blocks_old_gateway` | A read-only fence defers and seals a last write that the rebooted replica lacks. After `server confirm`, only a gateway of 0.4.1 stored it again. | The confirmed replica copies a deferred version that no read has bypassed, as an unconfirmed one already did. | `ConfirmedReplicaCopiesTheDeferredWriteForAnOldGateway` |
| `interrupted_rewrite_blocks_read_only_block` | A rewrite that missed the rebooted replica looks like a tenant write that may have failed. | The other members get a rewrite only once that replica has answered it. | `InterruptedRewriteLeavesItsBlockReadable` |
| `ordinary_fences_exhaust_read_only_epochs` | Each futile fence of an old gateway skipped a generation, and 128 reach the limit of read-only epochs. | From generation 64 on, only a verified voter besides the arbiter advises that skip. | `FutileOrdinaryFencesDoNotExhaustTheReadOnlyEpochs` |

- **Rejected, not built:** omitting the seal, after which a failed write on the absent members could take effect late. Trusting the
  versions of read-only epochs, which 0.4.0 can use for tenant writes. Interleaving both kinds of epochs more finely, which only delays the end.
- **Cost:** a rewrite in read-only mode takes two round trips. A confirmed replica with such a deferral synchronizes once.
- **Changed test:** the second script required the rewrite to reach a standby while the rebooted replica was cut off, which the fix
  prevents. It now also accepts a first read that still waits for that rewrite. Its faults and its final check are the same.
- **Left:** with four or five copies, a second intact voter still advises the futile skips. This is reasoning only.

A block still waits if the rebooted replica lacks its unsettled last write. An independent reviewer rejected the proof that it must: a
durable mark that a value was read could override a seal. `ReadOnlyResumption.KnownIssueLastWriteThatTheRebootedReplicaLacksWaits` shows it.
