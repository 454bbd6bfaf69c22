# Simulated reads are not linearizable

- **Found by:** the simulator at 00f993f, in seeds 720007594, 720008643, 720037092, 720044309 and 720059004.

Four pass with the former exemption for unacknowledged values on rolled-back or destroyed disks. Seed 720044309 does not. It has
two copies and no disk fault: a gateway was cut off from both replicas during two writes of one block. After the partition, three reads
returned the first write. Then the shard converged, and the next read returned the previous contents. The seed also fails without
the wait of c4a0b3b9. Its cause was [a standby that counted as a holder](../../settlement-plan.md#a-standby-is-no-lasting-holder).

The other four seeds were an old disk that a reboot had hidden. The [host record](../../host-record.md) ends that case, and
`BareMajority.*` in `tests/simulation/tests/host_record_test.cc` has its histories.
