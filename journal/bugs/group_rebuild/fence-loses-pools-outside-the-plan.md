# A fence loses pools that the plan does not name

- **Found by:** two model-run testers, on real processes.
- **Symptom:** `cluster recover --pool A` fenced the only holder of pool B, which its plan did not mention. After the loss of the directory and of all
  servers of a pool, the plan named no pool and had no mark.
- **Cause:** a fence applies to every pool, but the plan covered only those that it recovered. A pool that silent servers kept out of the plan had no marks either.
- **Fix:** the planner inspects every pool, and lists each omitted one that needs a server which the plan fences. If the directory may lack
  entries, the plan says that unknown pools may be lost. Both are part of the plan's ID.
- **Cost:** a plan with `--pool` asks one server of every pool.
- **Tests:** `RecoveryOfOnePool.*`, `RecoveryOfTheDirectory.*`, `OutdatedSurvivor.*`.
