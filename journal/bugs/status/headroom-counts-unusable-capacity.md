# Headroom counts drained servers

- **Found by:** an independent tester.
- **How it showed:** after three drains, the status promised a repair that did not fit. The dashboard showed 54% granted
  where it was 81%.
- **Cause:** a rack's sums included servers that accept no grant.
- **Fix:** the rack summary also has the sums of those servers. The headroom and the granted percentage leave them out.
  A rack that a server of 0.4.0 summarizes still counts in full.
- **Tests:** `RackLoss.DoesNotCountDrainedServers`, `tests/reproductions/headroom_counts_unusable_capacity.py`.
