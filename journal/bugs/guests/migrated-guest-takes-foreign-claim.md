# Any migrated guest could take the claim of a paused holder

**Found by** a model-run tester, in the [fix of claims](claim-and-pause.md). Even a refused guest did so.

**Cause.** Used rings with a new inflight region showed a migration, but not whose.

**Fix.** A flag in the ring tells that the guest was the holder, and a refusal migrates too. A saved copy of a holder, or a
former holder that has not written since its migration, can still take the claim of a paused guest, which is then refused.

**Cost.** One bit of the volume's checksum.

**Test.** `test_guest_migration.py`: `test_paused_holder_keeps_its_claim_from_another_guest_that_has_migrated`.
