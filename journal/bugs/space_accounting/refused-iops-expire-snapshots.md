# Snapshots expired because a server had refused more IOPS

- **Found by:** a model-run tester.
- **How it showed:** after a raise that did not fit, or a repair with reduced IOPS, a snapshot expired for lack of
  space on disks that were 97% unsold.
- **Cause:** any rejection of the grant counted as a refusal of snapshot space, and delayed the award of that space
  by up to 5 s.
- **Fix:** the manager records rejected awards of snapshot space separately. Only they delay the next one, or let a
  snapshot expire.
- **Cost and limits:** none.
- **Tests:** `SnapshotSpaceBesideARaiseThatDoesNotFit.ExpiresNoSnapshot`.
