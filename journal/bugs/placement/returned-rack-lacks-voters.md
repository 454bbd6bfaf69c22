# A group kept five voters for 30 s after a rack had returned

**Found by** an independent tester. On three racks, the loss of a rack and one reboot in that time left a healthy pool without a
manager, and a third of its shards unreadable.

**Cause.** Replaced voters were excluded for 30 s, even when they had returned and no other server could be the sixth voter.

**Fix.** The leader keeps watching the voters that it replaced for their silence. One that answers again is eligible at once if the
group has fewer than six voters.

**Rejected.** Dropping the exclusion: a server that is not watched counts as responsive, so the leader would keep recruiting dead
ones, and each attempt delays other changes.

**Cost.** Heartbeats to those servers for 30 s.

**Test.** `GroupHostTest.RegainsTheSixthVoterAsSoonAsItsRackReturns`.
