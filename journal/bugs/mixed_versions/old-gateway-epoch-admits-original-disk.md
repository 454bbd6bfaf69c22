# An old gateway read from the original of a disk within its epoch

- **Found by:** an independent review of the safety argument for [a range of epochs](old-gateway-needs-peer-link.md) (0614cb84).
- **How it showed:** a gateway of 0.4.0 fenced a confirmed disk copy that reached no peer. The peers recorded the copy later, and it
  acknowledged writes. The original and an informed replica then returned the previous contents of 32 of 32 blocks.
- **Cause:** an epoch of that range showed only that its members knew of no copy when they granted it. The original served it without a check.
- **Fix:** the change was reverted (cb3875b3).
- **Not built:** a member that records another's resumption could refuse the further requests of such an epoch.
- **Test:** `tests/reproductions/old_gateway_epoch_admits_original_disk.py`.
