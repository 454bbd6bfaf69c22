# A sync that failed with ENOMEM was repeated

**Found by** a model-run tester, who read the code. No loss was shown.

**Cause.** ENOMEM counted as a passing lack of kernel memory. A sync also returns it, once, for a write-back that has failed with it,
and the repeated sync then succeeds without those writes.

**Fix.** A sync or a durable write that fails with ENOMEM stops the server like any other failed sync, except on tmpfs.

**Cost.** A restart instead of a retry if the kernel lacks the memory for such a request.

**Test.** `test_sync_that_fails_with_enomem_is_not_repeated`.
