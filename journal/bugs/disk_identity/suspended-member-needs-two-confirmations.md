# A suspended member needs two confirmations (open)

- **Found by:** a model-run tester, on real processes, in 3 of 3 runs.
- **Symptom:** A replica reboots at a new address just as another fails, and the manager suspends it. After a power loss that
  leaves the pool without a manager, reads still fail after `server confirm --all`. The status names the command again, and its
  second run ends the wait.
- **Cause:** The first confirmation only elects a manager. That manager suspends the member's new process too, and records the
  confirmation that it already has as outdated.
- **Attempts:** None.
- **Test:** `test_one_confirmation_admits_a_suspended_member_that_restarts_without_a_manager`, an expected failure.
