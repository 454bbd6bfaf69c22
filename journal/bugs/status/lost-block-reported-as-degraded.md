# Failing reads turned an unavailable pool into a degraded one

**Found by** the simulator, in 1 of 500 `lost_blocks` seeds. Reads failed because no reachable copy was intact, and the status
said only that the blocks were not repaired yet.

**Cause.** The manager believes a member's report of a lost block only if every usable replica has answered that member. A failed
read of several blocks makes the neighbours suspect too, which empties the member's list of answers.

**Fix.** A replica that itself reports the range as lost counts as having answered.

**Cost.** None.

**Test.** `LostBlock.StateStaysUnavailableWhileLargeReadsFail`.
