# A clean stop of the manager's rack starts repairs after 5 s

- **Found by:** an independent tester.
- **How it showed:** a restart of 11 s moved replicas in the pools whose manager was in the rack.
- **Cause:** only the manager learned of the clean stop, and its successor saw a crash.
- **Fix:** a stopping member also tells each voter of its pools, which remembers that for 16 s.
- **Rejected:** letting a stopping manager refuse the announcement. It may be stopped a second later than the member.
- **It recurred** in 1 of 14 runs under load, without a log. Reading found two races, either of which fits. A manager read
  the announcements only when it began to watch a member. And the member sent them from its report loop, which may wait for a
  deposed manager. Now the server sends them at once, and the manager reads them when a member falls silent. Random message
  delays showed a move in only 1 of 540 simulated stops, so the tests build each race.
- **Tests:** `ServerRestart.NewManagerKeepsTheGracePeriodOfACleanStop`, `PendingReportDoesNotDelayTheAnnouncement` and
  `AnnouncementAfterTheElectionKeepsTheGracePeriod`,
  `tests/reproductions/rack_restart_moves_within_grace.py`.
