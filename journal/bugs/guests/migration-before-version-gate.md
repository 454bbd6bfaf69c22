# A guest could not migrate with its claim while a server ran 0.5.0

**Found by** a model-run tester, in the [fix of claims](claim-and-pause.md). Every write failed on the destination.

**Cause.** The source reported a stopped device instead of yielding, and the manager ignores that before the version gate opens.

**Fix.** If the claim names no guest after that report, a stop during a migration yields, as in 0.5.0.

**Cost.** Until the gate opens, a pause during a cancelled migration still ends the claim.

**Test.** `test_guest_migration.py`: `test_guest_migrates_with_its_claim_among_servers_of_the_previous_release`.
