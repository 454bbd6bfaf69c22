# A front end took the gateway's address space

**Found by** a model-run tester. One socket mapped 128 TiB of sparse files, and other guests were refused.

**Cause.** The gateway mapped any size.

**Fix.** A memory table may have 256 GiB, or twice the host's memory and swap. A dirty log may have 4 GiB.

**Cost.** None.

**Test.** `test_guest_migration.py`: `test_oversized_memory_table_is_refused`.
