# After a partition, a gateway stored its queued writes over acknowledged ones

**Found by** an independent tester. A gateway's host was cut off for 10 s. Its TLS client closed, and overwrote the blocks
through a second gateway. After the partition healed, 768 of 1,024 blocks were rolled back.

**Cause.** The gateway reached the servers before the client's FIN was retransmitted.

**Fix and cost.** The probe of [bug-paused-gateway-stale-write.md](paused-gateway-stale-write.md). Reading the socket
to its end would not help here: silence proves nothing. A `NBD_CMD_DISC` that was delayed in the network had the same
flaw, so over TCP its 10 s count from the last acknowledgment when a write needs the check.

**Tests.** `ClosedConnectionTest.DelayedCloseStopsWriteAfterFence` and `.DelayedCloseAfterDisconnectRequestStartsNoGracePeriod`.
