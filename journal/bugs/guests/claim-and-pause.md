# A pause ended a claim, and a paused guest migrated without it

**Found by** a model-run tester. A guest that was paused during a cancelled migration lost its claim, and wrote on after
another host had. One that was paused before its migration got I/O errors on the destination.

**Cause.** The source guessed the end of a migration from a stop with dirty logging.

**Fix.** A stopped device keeps its claim, and tells the manager that it has stopped. Only a guest that has migrated may
take such a claim, with a fence. The manager refuses a guest that has written once another client has held the volume.

**Cost.** Two catalog changes per pause or reboot, and a fence of each shard per migration.

**Test.** `test_guest_migration.py`: `test_stopped_guest_passes_its_claim_only_to_its_migration`,
`test_running_guest_keeps_its_claim_from_a_copy`.
