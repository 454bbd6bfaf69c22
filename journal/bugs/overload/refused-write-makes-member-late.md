# A refused or lost write made its member late

**Found by** a review of [the fix for a stalled disk](stalled-disk-answers-pings.md), by reading. Both tests below confirmed it.

**Symptom.** Simulated: a replica refuses one write for lack of space, or loses it with its link, and then recovers. Reads avoid it from 500 ms later, and the next write also goes to the standby, without hedge credit.
On a quiet link that lasts until the next write. A member whose writes usually take over 500 ms was late in the same way.

**Cause.** Only a stored write ended the wait that marks a stalled disk.

**Fix.** For hedges, a channel counts its unanswered writes. Any reply lowers the count, a closed link clears it, and the timeout grows by the latency of an overload. The timeouts of requests keep the old rule, because
a member that only refuses writes must not extend a deadline. A refusal does not restart the wait of other writes, so a stalled disk with a full queue stays late.

**Cost.** After a reconnection, a stalled disk takes another 500 ms to count as late.

**Tests.** `Hedges.*` in `tests/unit/client/hedge_test.cc`.
