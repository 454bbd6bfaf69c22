# The restore of a whole cluster meets newer state

- **Found by:** a model-run tester, on real processes.
- **Symptom:** after the documented restore, a server that had joined after the backup deleted restored pools and volumes again. A gateway that still
  ran relayed a newer config, which blocked its pool.
- **Cause:** nothing told the restored cluster from the one that it replaced. No server can know: the same disks and messages result from several disks that
  were restored by mistake, and then the newer state must win.
- **Fix:** the procedure gives the restored cluster a new secret. Servers and gateways with newer state can then neither connect nor relay a config.
  A restore command that draws a new cluster identifier was not built: it would exclude no gateway, and needs the same step on every host.
- **The gateway needs no new secret:** a member now ignores a relayed config under which it may be a clone. It could not act under that config, and
  ignoring it equals the loss of a message. A disk without its host record is such a member in every config from after the backup.
  Letting the manager skip beyond the newer config was rejected, because after a mistaken restore that config has the only later writes.
- **Cost:** gateway credentials and HTTP tokens must be issued again.
- **Test:** `tests/integration/test_cluster_restore.py`.
