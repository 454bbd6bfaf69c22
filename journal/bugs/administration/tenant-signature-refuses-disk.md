# Tenant data passed for a foreign signature

**Found by** two independent testers, who tried to break [the search for foreign data](foreign-data-over-old-store.md).
With a tenant's ZFS uberblocks near the end of the disk, one flipped bit in a superblock kept the server from starting. No
release has the bug.

**Cause.** The search covered the data region, whose contents tenants choose.

**Fix.** Beside an intact superblock, only a signature before the data region counts. **Cost:** none.

**Test.** `test_signature_in_tenant_data_does_not_block_a_superblock_repair`.
