# HTTP clients were not warned of a change that too few racks have stored

- **Found by:** the developers, as a limit of [an earlier fix](../group_rebuild/rebuild-loses-confirmed-changes.md).
- **Cause:** the administrative client only logged the manager's warning, which in a gateway reaches no caller.
- **Fix:** the six changes return it in the header `Fedpool-Warning`. A field would have needed a body in place of status 204.
- **Test:** `ChangeInThreeRacks.WarnsHttpClients`.
