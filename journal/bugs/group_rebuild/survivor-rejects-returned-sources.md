# Returned replicas are no source if another replica has survived (open)

- **Found by:** an independent tester, as a regression of [a fix](paused-survivor-serves-overwritten-data.md).
- **How it showed:** a removed majority of the voters returned with two of three replicas, and exited with the only copies of writes.
- **Cause:** the rebuild now assumed lost configs here. The [check for a lost move](removed-server-is-no-source.md) then compared the
  sender's three replicas with a config that had shrunk to the survivor.
- **Failed attempt:** commit 4b6e0bc6 added the former replicas to the comparison. The servers then kept running, but the survivor did
  not recover from them, for a reason that was not found. That part is reverted.
- **Why the cause stays:** without it, a survivor silently serves overwritten data. Here reads fail, and the removed disks keep the writes.
- **Test:** `tests/reproductions/survivor_rejects_returned_sources.py`, expected to fail.
