# A pool that fits after moves was refused at random

**Found by** `StrandedFleet.DryRunAndTargetThatCannotFitMoveNothing`, which failed after a change of the gateway had shifted the random numbers.

**Symptom.** Simulated: 14 of 300 equal dry runs, on 60 seeds, said that the pool does not fit. The others found the moves that make room.

**Cause.** The repacking search is randomized and greedy, and never undoes a move. It ran once.

**Fix.** A search that gains at least half of the missing replicas, but not all, starts over, up to four times in all.

**Cost.** The refusal of a pool that nearly fits takes up to four searches, in steps of 0.2 ms.

**Test.** `StrandedFleet.EveryDryRunFindsTheMoves`.
