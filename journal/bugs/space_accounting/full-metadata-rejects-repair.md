# A server without metadata space rejects repairs (open)

- **Found by:** the developers, as the rest of [an earlier fix](pools-fill-metadata.md).
- **How it shows:** if every candidate's metadata map is above 13/16, a pool stays degraded after a failure, although its blocks would fit.
- **Cause:** a grant needs metadata, and the rest of the map is reserved for layouts, elections and deletions.
- **Reverted attempt** (771899b4): repairs may use that reserve. The test's single repair then ends. But this only moves the limit to the end of the
  map, and a full map [stopped the directory for good](pools-fill-metadata.md), which is worse than a reported missing copy. We did not
  reproduce that outage with this change.
- **Test:** `MetadataSpace.RepairTakesTheSpaceOfTheStandby`.
