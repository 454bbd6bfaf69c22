# The plan ignores what the manager will record

- **Found by:** a model-run tester, on real processes.
- **Symptom:** the plan marked no shard, but fenced the only holders of acknowledged writes. The remaining replica ran from a restored disk, and
  had reported that. Only the next plan admitted the loss.
- **Cause:** the planner took disk states from the config, in which no manager had recorded them yet. For the same reason, a recovery could end
  before a rebooted survivor was readmitted, and the shard then needed another one. The manager accepted a loss in every listed shard, marked or
  not, and so also reported `loss_accepted` when it had only trusted a rebooted disk.
- **Fix:** `predict_config` applies the manager's own `readmit_server` and `list_disk_changes`. Only a marked shard gets `is_loss_accepted`, in the
  command that sets its `loss_revision`. An unmarked one may only trust its rebooted disks, which the event `disks_trusted` reports. A confirmation stops
  if a later plan adds the mark.
- **Cost:** none.
- **Tests:** `OldDiskWithoutAManager.*`, `RebootedSurvivor.*`. Seeded runs fail with "unplanned loss" if a shard accepts a loss without a mark.
