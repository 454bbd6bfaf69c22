# A manager without a quorum advised `server remove`

**Found by** an independent tester. With one of three voters down and one rebooted, the manager stayed in office and committed
nothing. Its status blamed the absent server and advised removing it, although `server confirm` restored service at once.

**Cause.** A recovering follower counted for the leader's quorum check, but not for commits. The status skipped servers that
report but are not readmitted, and the text for a missing manager never mentioned a confirmation.

**Fix.** A recovering follower is healthy only while its log grows, so the leader steps down. Raft messages say whether the sender
waits for a confirmation. The manager's status, a voter's status and the inspection of shards name such servers and advise
`server confirm`. A voter advises `server remove` only if no confirmation is left to try, or too few voters run.

**Cost.** One flag per Raft message.

**Test.** `ThreeServers.ManagerThatCannotCommitStepsDownAndTheStatusAdvisesAConfirmation`.
