# `server remove` reported success for a server that still drained

- **Found by:** a model-run tester.
- **Symptom:** After a server's disk had once been replaced, `server remove NAME` printed "Server NAME removed" during
  an unfinished drain. Erasing the disk then destroyed a copy.
- **Cause:** The command removed the former identity, skipped the running one, and printed the name that it was given.
- **Fix:** It is refused while the running identity drains. Otherwise it prints the ID of the former disk, and that the
  server still runs.
- **Test:** `test_former_disk_is_no_substitute_for_a_server_that_runs`.
