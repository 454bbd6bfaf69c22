# QEMU hung at its start, and nothing named the missing key

**Found by** a model-run tester. The gateway ran the key program five times a second.

**Cause.** The device retried each transient failure to open its volume without logging it.

**Fix.** It logs the cause every 10 s, and retries once a second.

**Cost.** None.

**Test.** `test_encryption.py`: `test_log_names_the_key_for_which_a_guest_waits`.
