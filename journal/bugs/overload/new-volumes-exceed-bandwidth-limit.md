# Short-lived volumes exceeded their pool's bandwidth limit

- **Found by:** a model-run tester.
- **Symptom:** A loop of clones read 110 MiB/s at a limit of 1 MiB/s. Disconnecting after one large request per volume
  worked too.
- **Cause:** A request passed on any positive balance, and its debt ended with the volume or its eviction. Each new
  volume also began with a full bucket.
- **Fix:** A request waits until all its tokens have accrued, and a new bucket starts empty. No debt outlives its
  request, so the eviction needs no exception.
- **Cost:** The first request of a limited volume, and any request above the burst, waits before instead of after its
  transfer.
- **Test:** `test_new_volumes_stay_within_the_bandwidth_of_their_pool`.
- **Follow-up:** a second tester showed that the first version left a cancelled request charged, so 20 abandoned reads stalled
  the volume for 19 s. A cancellation now ends the debt (`VolumeLimiter.RequestWaitsForItsOwnTokensButNotForThoseOfCancelledOnes`).
