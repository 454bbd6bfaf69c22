# Reads waited for the grace period of a move's destination

**Found by** the simulator: seed 210000763 of `removals` at 7da1307. Three of four replicas and a manager ran, and a read
failed after 25 s.

**Cause.** The destination and another replica fell silent just after the promotion, so the next replicas had no majority. The
manager cancelled such a move only once the destination counted as failed. That takes up to 20 times longer while most of its
peers are silent, because it suspects an overload.

**Fix.** It cancels the move at once if a destination is silent and only the move prevents a read quorum.

**Cost.** A false alarm cancels a move. The destination keeps its data until the next convergence.

**Test.** `Reconciler.MoveIsCancelledAtOnceIfItsSilentDestinationBlocksReads`.
