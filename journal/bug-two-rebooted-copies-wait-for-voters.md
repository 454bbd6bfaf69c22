# Two rebooted copies wait for absent voters (open)

- **Found by:** the simulator, in seed 1412.
- **How it showed:** both replicas of a shard and one standby had rebooted. The other standby and four of six voters were absent.
  One replica did not resume, so reads failed.
- **Cause:** not established. The state resembles a [known limit](../docs/internals/recovery.md#a-rebooted-server-and-the-absent-ones-may-have-moved-the-shard),
  but the checker's exemption for that does not apply.
- **Fix:** none was attempted.
- **Test:** `seeded_simulation` expects this seed to fail.
