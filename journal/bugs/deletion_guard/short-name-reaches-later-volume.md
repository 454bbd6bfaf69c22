# A client that reconnected with a short name overwrote a later volume

- **Found by:** a review of the known limits, and shown on real processes.
- **Cause:** NBD has no session identifier, and a restarted gateway knew nothing of its former clients.
- **Fix:** The gateway records the volume of each connection by a short name, per process or TCP host, in a mapped file of its state
  directory. The client's close erases the entry. While one remains, the name admits that client to no other volume.
- **A gap in that fix,** from a model-run tester: any later client of a TCP host erased the entry with its own close. An interrupted entry of a
  host now stays until the full name of a later volume is used (`ShortNameTable.*`).
- **Rejected:** A record in the catalog, as for a rollback, costs a commit per volume and interruption, and must outlive the pool.
  Refusing a whole gateway breaks the script that recreates the volume and fills it.
- **Cost:** 768 KiB in the state directory, and no system call per connection. All clients of a TCP host are refused until one of
  them has used the full name.
- **What remains:** The client has closed its socket after a timeout, reconnects from another process or to another gateway, or its
  gateway's host has lost power before the kernel wrote the entry. Only the full name prevents those.
- **Tests:** `test_recreated_volume.py`; the last is an expected failure.
