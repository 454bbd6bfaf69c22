# A removed server of release 0.5.0 cannot drain after the upgrade (open)

**Found by** a model-run tester. The server returned with the only copy of a pool, which stayed unavailable. No status named the cause.

**Cause.** The version gate ignores removed servers, although they still count in quorums. Its peers then refuse its links.

**Not fixed; no attempt yet.** Upgrading that server ends the outage. The status should say so.

**Test.** `test_removed_server_of_the_previous_release_drains`, an expected failure.
