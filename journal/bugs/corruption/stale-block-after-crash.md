# A crash made a replica serve freed data as an acknowledged write

**Found by** an independent tester, who killed one server during writes of blocks that contain their own CRC-32C, as
ext4's metadata does. Afterwards 7 to 16 blocks held the former contents of their disk address, in a healthy pool.

**Cause.** A commit writes its records and its data concurrently, and recovery took a matching CRC-32C as proof that the
data had arrived. All self-checksummed blocks of one layout have the same CRC-32C. A read missed a lost or misdirected
device write for the same reason, and the checksums of a torn tail or packed block also cover a tenant's freed data.

**Fix.** The store keeps the XOR of the CRC-32C and an XXH3 with a secret that never leaves the device
(`keyed_checksum.h`). The network still carries the plain CRC-32C, and the XOR keeps its end-to-end check.

| Rejected | Why |
|---|---|
| Seeding the CRC | It is linear, so both sides of a collision change alike |
| XXH3 with a seed | It has collisions that hold for most seeds |
| A 64-bit hash in the journal record | Repairs recovery only; reads would still accept a lost write |
| Writing the tail after the data | Twice the latency |
| GMAC | A proven bound, but an estimated three times the cost per block, for a result that is cut to 32 bits |

**Cost.** One XXH3 per block read or written, and no space. A required feature bit keeps 0.4.0 from opening the disk
again. Blocks of earlier versions keep their plain CRC-32C until they are overwritten. Nothing finds a replica that the
bug has already damaged, because its checksum matches.

**Tests.** `StoreLostWriteTest`, `JournalPageTest`, `PackedBlockTest`. The workloads of `StoreCrashTest` and of the
simulator now write self-checksummed sectors; the former finds the planted bug `store.plain_checksums` with its third seed.

The other random numbers showed that `DetectsPlantedBugs` had found `store.packed_block_confirms` by luck: about one seed
in 400 does, and it tries 500. A hot block alone did not help, because it is packed only if no free blocks are adjacent.
`ReusesNoBlockBeforeATailConfirmsItsReplacement` fills the device, and loses a write after one commit in nine with that bug.
