# A rebooted voter trusts a leader without a quorum

- **Found by:** a developer, when other random draws made `Rebuild.WaitsForASilentServerAndNamesIt` fail.
- **How it showed:** three of six voters were removed while the leader still led, and a fourth had rebooted. The group
  [continued without a search](../group_rebuild/silent-server-blocks-rebuild.md), although those four could have committed entries that an old
  disk lacks. No loss was observed.
- **Cause:** the leader's log ended the recovery of the rebooted voter, so its vote was conclusive.
- **Fix:** the log of a leader whose majority is removed ends no recovery.
- **Cost:** such a group searches the fleet, as it does if the leader has stepped down first.
- **Test:** `HalfOfTheVoters.TakesNoLogOfALeaderWithoutAQuorumAsEvidence`.
