# A renamed rack leaves a server that is down for ever

- **Found by:** an independent tester.
- **How it showed:** after both servers of a rack restarted with a new `--rack`, the old rack had one down server.
- **Cause:** a view did not search sampled racks for a moved server's old record. Once the first record had left, the
  old rack had fewer records than its summary, and so counted as sampled.
- **Fix:** only the full sample of a live rack is skipped, since only that rotates. A rack's mirror omits the servers
  that are known to have moved.
- **Rejected:** removing duplicates in `cluster status`, which would transfer every record of the fleet.
- **Tests:** `MembershipTest.RenamedRackLeavesNoDownServer`, `tests/reproductions/renamed_rack_reports_down_server.py`.
