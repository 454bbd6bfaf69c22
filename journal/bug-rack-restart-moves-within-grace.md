# A clean stop of the manager's rack starts repairs after 5 s

- **Found by:** an independent tester.
- **How it showed:** a restart of 11 s moved replicas in the pools whose manager was in the rack.
- **Cause:** only the manager learned of the clean stop, and its successor saw a crash.
- **Fix:** a stopping member also tells each voter of its pools, which remembers that for 16 s.
- **Rejected:** letting a stopping manager refuse the announcement. It may be stopped a second later than the member.
- **Tests:** `ServerRestart.NewManagerKeepsTheGracePeriodOfACleanStop`,
  `tests/reproductions/rack_restart_moves_within_grace.py`.
