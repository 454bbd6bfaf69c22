# A repair from removed servers showed as 100% copied

- **Found by:** not recorded; it was listed as a known issue.
- **Cause:** the size of a shard came only from the reports of members that are not removed, and so was 0.
- **Fix:** the reports of the removed sources count too.
- **Test:** `RemovedReplicas.ReportTheSizeOfTheirRepair`.
