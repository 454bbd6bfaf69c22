# A guest that was idle since its migration wrote after a rollback

**Found by** a model-run tester. Its gateway was stopped during the rollback, and served it afterwards.

**Cause.** The inflight region got the rollback's ID only with the first successful request.

**Fix.** A migrated device reads one block's status, which fences a shard, and stores the ID then.

**Cost.** One fence per migration.

**Test.** `test_guest_migration.py`: `test_idle_migrated_guest_is_refused_after_a_rollback`.
