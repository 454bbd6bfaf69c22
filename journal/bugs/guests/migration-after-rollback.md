# A migration admitted a guest from before a rollback

- **Found by:** a model-run tester.
- **Symptom:** A guest's gateway was down during a rollback. The guest migrated, and wrote from its outdated caches.
- **Cause:** The rollback refuses a gateway's name, and the guest's record of the rollback does not migrate.
- **Fix:** While a rollback refuses a gateway, the checksum in the rings of each later guest includes the rollback's ID. A
  destination refuses a migrated guest without that ID.
- **Rejected:** Refusing every migrated guest meanwhile fails the guest that has replaced the old one. Always including the ID
  refuses saved memory that is restored together with its snapshot.
- **Cost:** A volume that has been rolled back accepts two checksums, so it misses 2 of 4,093 guests of other volumes. Saved memory is
  refused while a rollback refuses a gateway, and after a later rollback if it was saved in such a time.
- **What remains:** A guest whose front end has closed its socket before the rollback is admitted after a migration. Its gateway is not refused,
  and its rings equal those of saved memory that is restored together with its snapshot
  (`test_guest_that_has_closed_its_socket_before_a_rollback_is_refused_after_a_migration`, an expected failure).
- **Tests:** `test_guest_migration.py`: `test_guest_from_before_a_rollback_is_refused_after_a_migration`,
  `test_saved_guest_is_restored_together_with_its_snapshot`.
