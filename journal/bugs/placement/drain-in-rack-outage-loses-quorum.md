# A drain during a rack outage ended a group's quorum

**Found by** an independent tester. With one of three racks down and another drained, some pools lost their manager, although four
of six voters ran. Cancelling the drain did not help.

**Cause.** A new leader, as after the handover of a drain, counts every follower as healthy for a second. It appended a joint config
in which two of the four next voters were dead. That config could be neither committed nor replaced.

**Fix.** A change starts only after a majority of the next voters has answered a message sent since the request.

**Cost.** One round trip per change of voters.

**Test.** `GroupHostTest.DrainBeforeAFailureIsDetectedLeavesARunningMajority`.
