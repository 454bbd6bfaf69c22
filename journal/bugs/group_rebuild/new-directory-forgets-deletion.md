# A new directory revives a deleted pool (narrowed)

- **Found by:** the developers, as a limit of [an earlier fix](rebuilt-directory-forgets-deletion.md).
- **How it shows:** a member misses a deletion. Many more follow, all voters of the directory are removed, and `cluster init` creates it
  anew. The member returns, and the pool is listed again.
- **Cause:** only the other members' tombstones outlast the directory, and each server keeps its latest 1,024. So it took that many
  deletions with a vote on those servers, not the 8,192 that we had stated.
- **Fix:** half of the tombstones are reserved for deletions that a member has missed. Ordinary ones no longer displace them.
- **Cost:** while the reserve is full, a server remembers 512 other groups instead of 1,024.
- **Open:** over 512 further missed deletions still displace it. No disk then differs from a history in which the pool lost its
  voters and must be restored. Only unbounded space would avoid that.
- **Tests:** `GroupHostTest.RecordedDestructionOutlastsOrdinaryTombstones`, `KnownIssue.NewDirectoryRevivesAPoolWhoseTombstonesAreDisplaced`.

An independent review did not accept that as a proof. A tombstone could be kept until each member has seen it or is removed, and the
grants of the absent servers would bound their number.

**Fixed in that way.** A tombstone names the members that have missed the deletion, and no other displaces it until each is fenced or has answered
without the pool. Each new such tombstone makes the server ask about eight earlier ones. That costs about 60 bytes per absent member and deletion.
Test: `DisplacedTombstones.SpareThatOfADeletionWhichAMemberHasMissed`.
