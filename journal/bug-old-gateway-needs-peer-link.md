# A gateway of 0.4.0 or 0.3.0 needs a link between the replicas after a confirmation (open)

- **Found by:** an independent tester, in the fix for [a stale read](bug-old-gateway-reads-original-disk.md).
- **How it showed:** such a gateway reached a confirmed replica and a second one, but these did not reach each other. Reads failed.
- **Cause:** the second replica has missed a generation, and cannot ask a majority whether a copy of its own disk started it.
- **Fix:** none. Undoing the check would restore the stale read, which is worse. A newer gateway is served.
- **Test:** `tests/reproductions/old_gateway_needs_peer_link.py`, expected to fail.
