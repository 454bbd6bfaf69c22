# A claim outlived its client

**Found by** a model-run tester. A paused guest exited after a restart of its gateway. Separately, a client exited
during its first write. Other hosts were refused for good.

**Cause.** Only a started device yielded. And the yield's query could precede the commit of the cancelled claim.

**Fix.** The close of any client yields the claim of a guest that is not connected. A claim is conditional on the
revision that its gateway knows, and a yield raises that revision while a claim's outcome is unknown.

**Cost.** A claim that is based on an outdated record takes a second call.

**Test.** `test_guest_migration.py`: `test_claim_of_a_paused_guest_ends_with_its_connection`,
`test_claim_of_a_closed_connection_is_void`.
