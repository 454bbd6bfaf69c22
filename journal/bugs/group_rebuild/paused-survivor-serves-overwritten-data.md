# A paused survivor served overwritten data

- **Found by:** an independent tester, in [an earlier fix](rebuild-ignores-removed-spare-rack.md).
- **How it showed:** C was paused while the pool repaired onto D and took writes. A, B and D were destroyed and removed, and C served
  its earlier data without `pool accept-loss`.
- **Cause:** the rebuild counted racks outside its layout only after a restart, and only those whose removal that process had seen.
- **Fix:** each server stores, for each rack, how many removals it knew after that rack's last one. After a removal, a member has a
  manager with a quorum confirm that its configs are the latest, and stores that count. A server that was removed earlier holds no write
  of a later config. The rebuild counts all other removals, for each shard by the survivor with the fewest.
- **Rejected:** counting every removal ever. After one replaced disk in the third rack, the loss of two racks would need `pool accept-loss`.
  A count in the pool's log: servers learn removals in different orders, so only a server's own count identifies a set.
- **Cost:** one report per member and pool after a removal, spread over 1 s per 500 servers. Two kinds of metadata key, and three optional
  fields. The rule errs toward `pool accept-loss`: a removed server of which a survivor has no record counts in each rack that it only samples,
  or else as a rack of its own. A manager of 0.4.0 confirms nothing.
- **Limit:** if no survivor has ever heard of D, nobody can remove it, and the history equals one without D.
- **Tests:** `MissedRepair`, `LostConfig.RemovalThatAManagerHasSeenDoesNotCountTowardALaterLoss`,
  `tests/reproductions/paused_survivor_serves_overwritten_data.py`.
