# A recovery undoes `volume restore`, and the volume is deleted later

- **Found by:** a model-run tester, on real processes.
- **Symptom:** `volume restore` succeeded with a warning while one of three racks was down. After a recovery from that rack, the plan listed an
  ordinary volume, and the manager deleted it at the end of its retention.
- **Cause:** only a revocation needed `copies` racks, on the [belief](rebuild-loses-confirmed-changes.md) that the loss of any other change is visible.
  The plan omitted retentions.
- **Fix:** `volume restore` and `volume release` fail as unconfirmed in fewer racks than copies. The plan shows retained volumes as deleted.
- **Cost:** both commands exit 1 while the pool cannot store writes either. They take effect nevertheless.
- **Test:** `RestoreOfAVolume.FailsInFewerRacksThanCopiesAndThePlanShowsItsLoss`.
