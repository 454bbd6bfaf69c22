# A server overwrote foreign data on a device that once had a store

**Found by** an independent tester, who reused a device with `wipefs --all` and `sfdisk` or `mkswap`, and started the
server again.

**Cause.** The search for signatures ran only if no superblock copy was intact. `wipefs` does not know the superblock, and
those tools overwrite only its first copy.

**Fix.** The search also runs if either copy is damaged. Searching at every start is wrong: a tenant's block may hold any
signature, and would then keep the server from starting.

**Cost.** None.

**Test.** `test_foreign_data_over_a_store_is_refused_and_left_unchanged`.
