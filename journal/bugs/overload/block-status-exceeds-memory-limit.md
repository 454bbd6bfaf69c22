# Block status requests exceeded the memory limit

**Found by** an independent tester. 128 requests for a fragmented volume of 2 GiB took more than `--memory-limit 64MiB`.

**Cause.** A request was charged for its reply, not for the extents that it collects from all shards.

**Fix.** It is charged 32 bytes per block. If that does not fit, it describes a prefix of its range, as the protocol
permits.

**Cost.** Under memory pressure a client needs more requests.

**Test.** `TransmissionTest.BlockStatusIsChargedByItsLength`.
