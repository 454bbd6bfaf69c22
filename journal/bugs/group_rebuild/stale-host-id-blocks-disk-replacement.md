# A search waited for the replaced disk of a renamed host

- **Found by:** an independent tester, in the fix for [a namesake](../disk_identity/namesake-on-another-host.md).
- **How it showed:** a host was renamed, and later returned from a power loss with an empty disk. Its pool elected no manager.
- **Cause:** the pool's roster, and so its directory entry, ignored a change of the host identifier. The new disk passed for a
  namesake on another host.
- **Fix:** the roster follows that change.
- **Cost:** none.
- **Left:** a host that gets a new identity together with the empty disk looks like a new server, and needs `server remove`.
- **Test:** `tests/reproductions/stale_host_id_blocks_disk_replacement.py`.
