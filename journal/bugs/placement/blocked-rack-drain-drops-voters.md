# A blocked drain gave up its rack's votes

**Found by** an independent tester. One of three racks was drained, and its copies had nowhere to go. After the failure of a second
rack and one reboot, blocks with two running copies were unreadable.

**Cause.** Draining voters left at once, even without a replacement. The data was then in three racks and the votes in two.

**Fix.** Heartbeats say whether a draining server still has grants. Such a server is the last choice for a vote, so it is replaced
only by one that spreads the votes as well.

**Rejected.** Keeping the members of each pool as its voters does not cover the directory.

**Cost.** One flag per heartbeat. In a small cluster the votes move after the data, which adds a second or two to a drain.

**Test.** `GroupHostTest.DrainingRackVotesUntilItsDataHasMoved`.
