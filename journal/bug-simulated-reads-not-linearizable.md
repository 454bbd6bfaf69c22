# Simulated reads are not linearizable (open)

- **Found by:** the simulator at 00f993f, in seeds 720007594, 720008643, 720037092, 720044309 and 720059004.
- **Cause:** not established. 40,000 seeds at c036f16 had no such read. Both the product and the
  [checker's exemptions](bug-checker-exemptions-without-proof.md) have changed since.
- **Test:** none besides these seeds.
