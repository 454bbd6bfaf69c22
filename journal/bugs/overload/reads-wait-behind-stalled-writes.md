# Writes to a stalled disk delayed reads

**Found by** an independent tester. With a stalled disk in one of three racks, a 4 KiB read took 23 s, and the last
write failed after 48 s.

**Cause.** The member answered, so the writes passed the check of
[bug-reads-wait-behind-blocked-writes.md](reads-wait-behind-blocked-writes.md), and drained through the budget's one
queue at the token rate.

**Fix.** Reads and writes have separate queues, which get equal units while both wait. Once a write to a shard is
stalled or has timed out, the time for which another has been queued without any success in that shard counts toward its
timeout. The same holds for the volume's other shards until a write succeeds, but their writes get at least 5 s.

**What failed.** With two queues that merely competed for the tokens, the read in that test still took 23 s. Counting
the queue only after a timeout left the writes sent before it their full 25 s. Counting it per shard only, the last
write of the script failed after 46 s.

**Cost.** Above the budget, a read may overtake an earlier write that is not acknowledged.

**Test.** `RequestQueue.WritesToAStalledDiskDelayNoReadAndFailTogether`.
