# Concurrent runs of a stored state share their server IDs

- **Found by:** a run of `make test`, and then 6 of 29 repetitions.
- **Symptom:** `test_opens_a_stored_state_on_other_hosts` failed with "no read quorum" after a successful recovery.
- **Cause:** shared memory is named after the server ID, which is the same in every run of an archive. A concurrent run held the lock, so each restart in
  the test's last loop counted as a reboot. The next kill came before the manager had heard of that restart, and was a second fault among three
  servers. It failed in 2 of 36 runs with one `/dev/shm`, and in 0 of 54 with one each.
- **Wrong guess:** the fenced servers that start during the recovery. They play no part. The search also led to a
  [race in the planner](../group_rebuild/plan-ignores-old-disk.md) with the same symptom, which no run has shown.
- **Fix:** the test uses simulated hosts.
