# After a rolling upgrade, a disk copy passed for a reboot

- **Found by:** an independent tester.
- **How it showed:** a copy on another host was admitted at once. Its original later returned the previous contents of all 16 blocks.
- **Cause:** a manager of 0.4.0 admits an upgraded server without its `host_id` and `disk_copy_id`, and 0 matches every value.
- **Fix:** a later manager adds the missing identifiers of a running member.
- **Cost:** one more config per shard in an upgrade.
- **Test:** `tests/reproductions/upgrade_omits_storage_identity.py`.
