# One member that had deleted a volume made every seal fail

- **Found by:** `DataPath.VolumeIsDeletedOnlyIfNoMajorityHasIt`, which is also its test.
- **How it showed:** writes timed out with "only 0 members stored the seal", although a write quorum had the volume.
- **Cause:** that member answered the seal as if its epoch were superseded. The answer needs no disk write, so it arrived
  first, and the gateway ended the epoch.
- **Fix:** the member answers "the volume is deleted", as it does to a fence. The seal does not count that member.
