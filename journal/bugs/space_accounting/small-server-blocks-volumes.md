# A small server that joins stopped volume creation in unrelated pools

- **Found by:** an independent tester, as a regression of [the metadata limits](volumes-fill-metadata.md).
- **How it showed:** a server of 64 MiB joined a cluster with 9,600 volumes, alone in a new rack. `volume create` then failed
  in a pool with one volume. In one run with a rack loss, that server also rejected repairs, and writes failed.
- **Cause:** every pool prefers the new rack for a standby and a voter. The server accepts these beyond half of its space,
  where any member refuses new volumes, and nothing moved them off.
- **Fix:** a pool whose change does not fit on a few servers moves its replicas, standbys and votes off them, and the command
  waits 4 s for that. The other servers must be more, and span enough racks. The pool avoids those servers for ten minutes ([now one](../placement/evicted-voter-stays-away.md)),
  or until a member is silent or draining. If it returns to one, the next change moves it again.
- **Rejected:** leaving such a server without a command. Seals fill a map for the time of an outage, and every pool would move.
- **Failed attempt:** a standby first left only for a replacement. With two servers in each of three racks there is none, so
  it now leaves as in a drain.
- **Cost:** a pool may lose a standby or a voter meanwhile. A command that has to wait for a copy fails, and succeeds after it.
- **Left:** a server that is the only place for a repair still rejects it if its map is full.
- **Tests:** `MetadataSpace.PoolLeavesAFullServerForANewVolume`, `tests/reproductions/small_server_blocks_volumes.py`.
