# Restarted voters discard a new pool

- **Found by:** a model-run tester, on real processes.
- **Symptom:** after a recovery of the directory, a pool without volumes lost its voters, and could be neither used, deleted nor recovered. In some
  runs, the confirmation of the directory's plan never ended.
- **Cause:** a restarted voter had not applied the entry that ended the creation, and took the pool for an abandoned one. The plan ignored a group
  without replicas unless a voter was removed. It also did not know that a new directory needs a majority of the fleet.
- **Fix:** a voter discards an unregistered pool only if its whole log has no grant. The plan recreates a group whose voters all answer without a replica,
  and names the servers that a new directory waits for. Only a lookup that the directory has answered with a deletion now deletes a pool's data.
- **Cost:** none.
- **Test:** `RestartedVotersOfANewPool.KeepTheirLogsBesideANewDirectory`.
