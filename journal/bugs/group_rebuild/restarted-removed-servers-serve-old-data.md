# Removed servers served overwritten data after a restart

- **Found by:** an independent tester, as a regression of [a fix](removed-server-is-no-source.md).
- **How it showed:** two removed replicas were started although their disks recorded the removal. A gateway that had been paused since
  before it read overwritten data from them.
- **Cause:** they now waited for a manager's answer, in case a repair needed them, and served under their old config meanwhile.
- **Fix:** that part is undone. Such a server exits at once again, and so is no source.
- **Open:** the same can happen in the seconds of their first start, in which they learn of the removal (`TRIGGER=first_start`, a race).
  That is older than the fix, and there was no time for it.
- **Test:** `tests/reproductions/restarted_removed_servers_serve_old_data.py`.
