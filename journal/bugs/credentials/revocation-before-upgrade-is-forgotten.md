# A revocation from before an upgrade or a recovery was not protected against stale layouts

**Found by** reading, before the release of 0.5.0.

**Symptom.** A gateway that had seen the current layout could accept a revoked key from an older one.

**Cause.** A gateway refuses a key from a layout below the `revocation_revision` that it has seen. Only `credential revoke` raised
that revision. A list that replaces all credentials did not: a header or a member's catalog of 0.4.1, and the command of `cluster recover`.

**Fix.** Each such list counts as a revocation at its catalog's revision. The revision of the pool would be too high, because no layout
has it after a commit that changes only events or counters.

**Tests.** `LegacyCredentials.MayHaveBeenRevokedByTheLastChangeOfTheCatalog`, `RecoveryCommand.OutdatesTheCredentialsOfEveryEarlierLayout`
and `StoredCatalog.LegacyCatalogKeepsExactlyItsListedVolumes` check the revision. No test has shown the acceptance by a gateway.
