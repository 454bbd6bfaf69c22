# Simulated reads are not linearizable (open)

- **Found by:** the simulator at 00f993f, in seeds 720007594, 720008643, 720037092, 720044309 and 720059004.
- **Cause:** not established. 40,000 seeds at c036f16 had no such read. Both the product and the
  [checker's exemptions](../test_checkers/checker-exemptions-without-proof.md) have changed since.
- **Test:** none besides these seeds.

Four pass with the former exemption for unacknowledged values on rolled-back or destroyed disks. Seed 720044309 does not. It has
two copies and no disk fault: a gateway was cut off from both replicas during two writes of one block. After the partition, three reads
returned the first write. Then the shard converged, and the next read returned the previous contents. The seed also fails without
the wait of c4a0b3b9. No fix was attempted.

The other four seeds were an old disk that a reboot had hidden. The [host record](../../host-record.md) ends that case, and
`BareMajority.*` in `tests/simulation/tests/host_record_test.cc` has its histories.
