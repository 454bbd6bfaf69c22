# An NBD client reconnected after a rollback, and corrupted its image

**Found by** a model-run tester. Its gateway had been down for over 30 s. QEMU's cached qcow2 table pointed to a cluster
that the restored image did not map.

**Cause.** After a restart of its gateway, that client looked like a new one.

**Fix.** The manager records, in the volume, each gateway whose attachment has expired or whose connection has ended
without the client's close. A rollback refuses those gateways until `volume release --cancel`. A later writer through
the same gateway ends the record: it is that client, or has outdated that client's caches without any rollback. A reader
does not end it. A volume without snapshots needs no record.

**Cost.** One catalog change per interrupted volume, and one command after such a rollback. A close that no manager has
committed before it fails counts as an interruption. A gateway of 0.5.0 ignores the refusal.

**Test.** `test_rollback.py`: `test_rollback_refuses_only_a_gateway_whose_client_may_return`,
`test_rollback_refuses_a_gateway_that_has_closed_a_connection`.
