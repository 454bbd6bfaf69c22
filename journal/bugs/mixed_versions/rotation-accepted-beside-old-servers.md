# A rotation starts beside a server of 0.3.0

- **Found by:** an independent tester.
- **How it showed:** step 1 succeeded, and the old server could not rejoin after its next restart.
- **Cause:** before step 1 the check expects no fingerprints, which 0.3.0 satisfies.
- **Fix:** before step 1 the command sends every server a query that 0.3.0 does not serve, and names one that must be
  upgraded. It cannot see a stopped server or a gateway of 0.3.0.
- **Tests:** `test_rotation_is_refused_beside_version_0_3_0`,
  `tests/reproductions/rotation_accepted_beside_old_servers.py`.
