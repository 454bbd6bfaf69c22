# A group of three racks shrank to five voters during a power loss

- **Found by:** the simulator, in 1 of 1,000 seeds of `absent_racks`.
- **How it showed:** the servers lost power one after another, and two of three racks returned. The pool had no manager and failed
  reads.
- **Cause:** when the first rack failed, the leader filled one position with a third server of another rack, and the last with a
  failed voter. It then dropped that third server, whose rack had half of the votes. Three rebooted voters of five cannot recover.
- **Fix:** the other failed voter takes the free position.
- **Cost:** none.
- **Test:** `FailedVoter.IsNotDroppedFromSixWhileAnotherStays`.

**Open.** A reboot during any other change of the voters still blocks the election, if the rebooted voter and the absent ones are a
majority of either list. Counting only the next list is unsafe unless the joint entry is known to be committed. No fix was tried.
