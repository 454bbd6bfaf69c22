# The hold of a source delayed other volumes, and needed the directory

- **Found by:** a model-run tester who checked the fixes.
- **How it showed:** eight clones of a pool without a manager made `volume create` fail in a healthy pool. Without a
  majority of the directory, no clone across pools succeeded.
- **Cause:** each new hold kept the next `volume_id` for up to 12 s, and found the other pool through the leader of
  the directory.
- **Fix:** a clone first checks that the other manager answers, and other creations wait at most 1 s. The pool is
  found as a gateway finds it.
- **Cost and limits:** one more request per clone.
- **Tests:** `ClonesOfAPoolWithoutAManager`, `ClonesWithoutTheDirectory`.
