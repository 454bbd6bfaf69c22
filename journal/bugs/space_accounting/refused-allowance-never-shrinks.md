# A pool stayed degraded after snapshots were deleted

- **Found by:** `SnapshotSpace.RunsOutOnlyForWritesToVolumesWithSnapshots`, after an unrelated change had shifted its
  schedule.
- **Symptom:** On full servers, a pool still reported that shards get no more snapshot space two minutes after enough
  snapshots had been deleted.
- **Cause:** An allowance shrank only if it exceeded the slots by twice the headroom. A refused allowance within that
  range stayed requested, although the smaller one fitted.
- **Fix:** A refused allowance shrinks as soon as it exceeds the slots by more than the headroom.
- **Test:** That test, which passed with eight seeds.
