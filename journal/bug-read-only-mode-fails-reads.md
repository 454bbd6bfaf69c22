# Reads that fail in read-only mode (open)

- **Found by:** a tester of the read-only resumption. None loses data.
- **Outcome:** no fix was built. The last column is reasoning only.

| Script | Cause | Idea, and its risk |
|---|---|---|
| `read_only_seal_blocks_old_gateway` (new in 0.4.1) | A read-only fence defers and seals a last write that the rebooted replica lacks. After `server confirm`, only a gateway of 0.4.1 stores it again. | Omit the seal. A failed write on the absent members could then take effect after later reads. |
| `interrupted_rewrite_blocks_read_only_block` | A rewrite that missed the rebooted replica looks like a tenant write that may have failed. | Trust versions of read-only epochs. Version 0.4.0 can use those epochs for tenant writes. |
| `ordinary_fences_exhaust_read_only_epochs` | Each futile fence of an old gateway skips a generation, and 128 reach the limit of read-only epochs. | Interleave both kinds of epochs more finely. That only delays it, and members of 0.4.0 would soon grant read-only epochs to ordinary fences. |

A block also waits if the rebooted replica lacks its unsettled last write. An independent reviewer rejected the proof that it must: a
durable mark that a value was read could override a seal. `ReadOnlyResumption.KnownIssueLastWriteThatTheRebootedReplicaLacksWaits` shows it.
