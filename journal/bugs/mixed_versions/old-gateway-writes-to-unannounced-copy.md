# An old gateway writes to a disk copy of which no peer knows (open)

- **Found by:** an independent review.
- **How it shows:** a copy of A's disk starts on a host that looks the same, is confirmed, and reaches no peer. It acknowledges writes of a
  gateway of 0.4.0, together with B and the standby. The original and C later return the previous contents, although C ran while the
  copy resumed, and granted that gateway's fence.
- **Cause:** a confirmed member [resumes without a peer's record](../disk_identity/confirmed-server-needs-peer-link.md), and that gateway relays none.
  Each member that has missed the generation asks a majority, which need not include the copy, and then serves.
- **Fix:** none was built, for lack of time. Members could refuse a generation that no record explains, or a confirmed member could refuse
  such gateways until a majority has its record. Both would fail reads that succeed now.
- **Test:** `tests/reproductions/old_gateway_writes_to_unannounced_copy.py`, expected to fail.
