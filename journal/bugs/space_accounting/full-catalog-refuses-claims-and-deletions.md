# A full catalog refused claims, deletions of snapshots and the steps of a rollback, and dropped usage

**Found by** model-run testers, with three scripts on real processes.

**Symptom.** Once one tenant's volumes had taken the metadata space for sale, each write to an exclusive volume of any pool on those servers
failed. In a catalog of 24 MiB, a volume with 250 snapshots could neither lose a snapshot nor end its rollback, and no request was billed.

**Cause.** Every command passed the check for creations, and a claim adds the holder's name. The size of a command and the usage
were limited by the same free space that creations use up, so only commands of 8 KiB remained.

**Fix.** `check_metadata_space()` refuses only a command that adds a volume or a credential, or extends a volume's size, labels, snapshots,
clones in other pools or releases without a holder. The limit of 24 MiB is now the manager's, on the encoded records. The group's own is 31 MiB. Commands
and usage are limited by the voters' space up to `MetadataUse::kOverflow`, which each voter reports beside its space for repairs.

The review proposed a class as an argument of `commit_change()`. We derive it from the command instead: 15 callers need no decision, and `volume set`
is growth only if it adds labels.

**Cost.** Claims and usage may take the reserve for repairs, up to about 400 bytes per volume and copy. Two refusals remain as a last resort: any
growth of the records past 29 MiB, which could not reach a new voter, and a command above 8 KiB on voters that are full to seven eighths.
A voter of 0.5.0 reports the former space, so a full pool frees itself once a majority of its voters is upgraded.

**Test.** `FullCatalog.RefusesOnlyCreationsAndGrowth`, at each of the three limits.
