# Rebooted replicas do not resume during a move (open)

- **Found by:** the simulator.
- **How it showed:** all three replicas rebooted during a move whose destination and standby were absent, and no manager
  was elected. Reads failed.
- **Cause:** the members found no witness quorum. We have not determined whether a proof covers the case.
- **Fix:** none was attempted yet.
- **Tests:** seed 511 of `seeded_simulation`, expected to fail.
