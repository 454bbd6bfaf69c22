# Every disk from 190 GB on counted as full

**Symptom.** On empty 1 TB disks, `cluster status` printed "0 B of 0 B granted", reported no headroom, and `server maintenance` was refused.
The customer's mean disk has 500 GB. No test had a disk above 160 GiB.

**Cause.** A server advertises its free metadata space, rounded down to a sixteenth so that the offer rarely changes. The free space was capped
at 16,384 grants of 1 KiB, while the sixteenth grew with the disk. From 256 MiB of metadata space on, the result was 0, which means full.

**Fix.** The limit on grants closes a server only once it is reached, and the rounding unit is at most 1 MiB. Removing the cap alone would not
do: one 15 TB disk would then round its used metadata up to more than a 500 GB disk has, and a mixed fleet would report a false shortfall.

**Test.** `tests/integration/test_large_disks.py` runs an operator's workflow on sparse disks of 500 GB to 15 TB.
