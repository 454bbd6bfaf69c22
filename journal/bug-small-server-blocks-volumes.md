# A small server that joins stops volume creation in unrelated pools (open)

- **Found by:** an independent tester, as a regression of [the metadata limits](bug-volumes-fill-metadata.md).
- **How it showed:** a server of 64 MiB joined a cluster with 9,600 volumes, alone in a new rack. `volume create` then failed
  in a pool with one volume. In one run with a rack loss, that server also rejected repairs, and writes failed.
- **Cause:** every pool prefers the new rack for a standby and a voter. The server accepts these beyond half of its space,
  where any member refuses new volumes, and nothing moves them off.
- **Not fixed.** Two designs were considered, and neither was built. If standbys could not refuse volumes, layouts would take
  the space of repairs. If standbys and voters left such a server, it would attract them again as soon as it had room. A fix
  needs the size of the pool's catalog in the admission of a standby or voter. The limits stay, because without them a full
  map stops elections and deletions.
- **Test:** `tests/reproductions/small_server_blocks_volumes.py`, expected to fail.
