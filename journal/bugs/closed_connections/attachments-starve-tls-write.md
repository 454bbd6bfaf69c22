# Repeated attachments starved a TLS client's writes

**Found by** an independent tester. With an attachment every 20 ms, a write on a slow link got no reply in 40 s.

**Cause.** The fix of [bug-paused-gateway-stale-write.md](paused-gateway-stale-write.md) discarded the proof and the
outstanding probe at each attachment.

**Fix.** An attachment discards nothing. Only a write of the same block requires a new proof
([bug-closed-connection-overtakes-open-one.md](closed-connection-overtakes-open-one.md)), and later ones do not
raise what a waiting write needs.

**Cost.** None.

**Test.** `ClosedConnectionTest.AttachmentRequiresNoNewProof`.
