# The second of two failed writes took effect after reads

**Found by** an independent tester.

**Symptom.** A held the void `v2`, B the void `v3` and C the acknowledged `v1`. Reads through A and C returned `v1`.
Then C copied `v3`.

**Cause.** `resolve_versions` asked whether A and B could hide any version between `v1` and `v3`. A write of another
block between `v2` and `v3` had no write quorum, so the answer was yes. But A cannot have held a version above `v2`.

**Fix.** Each range between two void versions is judged with its own possible holders. A further report then only
narrows the ranges, and cannot reverse the decision to pass over a void version. Storing `v1` again on such a read was
rejected: it costs a fence, and leaves the wrong verdict for blocks that were read without their void holders.

**Cost.** None.

**Tests.** `VersionMerge.WriteWithoutAQuorumBetweenTwoVoidVersionsSelectsNeither`.
