# The delete guard forgets attachments

- **Found by:** an independent tester.
- **How it showed:** a volume was deleted without `--force` 8 s after its gateway had died together with the manager. It
  was also known that the guard forgot a gateway that could not reach the manager for 30 s.
- **Cause:** only the manager's memory had the attachments, and only direct reports refreshed them.
- **Fix:** the manager commits each change of a gateway's attached volumes in the background, and a successor counts
  them as reported at its election. Voters and members relay the attachments of a gateway that does not reach the
  manager. The 30 s start when the gateway's link closes, so a paused gateway keeps its attachments. A gateway repeats
  the report of a detachment until it arrives.
- **Cost and limits:** up to ten small commits a second per pool while clients attach or detach; attaching does not wait
  for them. A gateway that reaches no server of the pool looks like a dead one, and is forgotten 30 s after its link has
  closed or the manager has changed. Voters before 0.4.1 do not keep the attachments.
- **Tried and rejected:** a new manager that waits 30 s would refuse every deletion after each election.
- **Tests:** `tests/simulation/tests/delete_guard_test.cc`, `tests/reproductions/delete_guard_after_manager_change.py`.
