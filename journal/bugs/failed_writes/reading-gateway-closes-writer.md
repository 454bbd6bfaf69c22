# A gateway that only read closed the writer's connection

**Found by** an independent tester.

**Symptom.** One server was paused, the writing gateway was cut off for 1 s, and a second gateway read the block. The first then
closed its connection, and logged that another gateway had written the same block.

**Cause.** The reader's settlement stored the previous contents again under its own epoch. The writer took that higher version for
a tenant's write, which could have followed a read of its own.

**Fix.** A seal's list of aborted writes names the last version that its settlement stored. If the block still has such a version,
and that settlement has aborted the write, no read can have returned it, and the gateway sends it again.

**Rejected.** Sending every aborted write again. A settlement may have copied its contents from a minority, and a tenant may have
read and overwritten them.

**Left open.** The connection still closes if the seal was dropped, or a second settlement stored the block, before the writer
returned. The members then keep nothing that tells a rewrite from a tenant's write. Each block would have to keep the version
of its last tenant write, which needs a new disk format. That was not built. `KnownIssueOfDeposedWriter` shows the case.

**Cost.** 18 bytes per seal with a rewrite.

**Tests.** `DeposedWriter`, `reading_gateway_closes_writer.py`.
