# Concurrent auctions gave ten repairs to one slow disk (open)

- **Found by:** CI at 7eb9dfba, in `full_disks_repair_without_collapse_seed_2` (simulated).
- **Symptom:** The fleet was redundant after 50.65 s; the test allows 50 s. Five other runs, at 7eb9dfba and 504102a7, took 31 to 39 s.
- **Cause:** Ten of the repairs that followed the rack failure went to one disk of 1,300 IOPS, about as many as to each disk of 3,400.
  All other repairs had ended after 36 s. Inferred: the bids do not reflect the copies that a disk has yet to receive.
- **Attempts:** None. The test and its limit are unchanged. Its three seeds pass at 504102a7, but only because other changes
  have redrawn the placement.
