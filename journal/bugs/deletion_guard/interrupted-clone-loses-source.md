# An interrupted clone across pools did not protect its source

- **Found by:** a model-run tester.
- **How it showed:** the source volume could be deleted, and 98% of the clone then failed with `EIO`.
- **Cause:** the command created the clone, and added the hold in a second request.
- **Fix:** the manager of the clone holds the source for its next `volume_id`, and then creates the clone. It skips an
  identifier before it lets the hold be released. Each flatten task renews the hold.
- **Cost and limits:** creations in that pool wait for one request to the other pool. A clone is refused while the pool
  of its source has no manager.
- **Tests:** `ClonesInAnotherPool.HoldTheirSourceIfTheCommandIsInterrupted`, and the two after it.
