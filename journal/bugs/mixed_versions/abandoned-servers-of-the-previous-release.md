# Unknown servers of 0.5.0 served an abandoned pool, or undid a recovery

- **Found by:** a model-run tester, on real processes.
- **Symptom:** Servers that no survivor knew returned with 0.5.0, and a gateway that joined through them read old data. If a
  rebuilt group had a voter of 0.5.0, they took the pool over.
- **Cause:** 0.5.0 has no [abandoned ranges](../../abandoned-logs.md). Its replicas keep an abandoned log, and its voters pass
  the rebuilt term to the abandoned leader.
- **Fix:** No replica of 0.5.0 gets the rebuilt term: `cluster recover --confirm` requires upgraded survivors for each group, and
  a rebuilt group adds only upgraded voters. A gateway that starts before the version gate has opened also asks up to 128 other
  servers for the cluster's version, those that its join servers call down first. It then continues with the recovered side.
- **Rejected:** Fencing the returning servers would destroy pools that no plan has given up. Recognizing the abandoned leader by its
  entries fails once it sends a snapshot.
- **Cost:** A recovery in an upgrade needs the upgrade of those survivors. A rebuilt group has fewer voters until enough servers
  are upgraded. Before the gate opens, a gateway thread's first attachment takes up to 1 s longer beside a dead host.
- **What remains:** A gateway of 0.5.0, one that has run since before the recovery, and one whose join servers know no server of the
  recovered side, use the abandoned servers until those are upgraded. So does a new gateway while the recovered side's gate is closed,
  until a rebuilt group reaches them.
- **Tests:** `test_recovery_in_an_upgrade.py`.
