# A write before NBD_CMD_DISC replaced a later write through another gateway

- **Found by:** a model-run tester; it was a [documented limit](late-write-after-disconnect.md).
- **Symptom:** a client sent a write and `NBD_CMD_DISC` to a paused gateway, closed its socket, and wrote the block through a second gateway. The first then replaced that.
- **Cause:** for 10 s after the close, the write passed every check.
- **Fix:** once the socket is closed in both directions, a write is dropped if another gateway may have written since it was last seen open, and the block has a newer version with other bytes. The [last writer](../../last-writer.md) shows that.
- **Sweep:** the same held for a write through another open connection of the same gateway, and for a zeroing of unwritten blocks, which stores nothing. Such a zeroing now registers its writer.
- **Cost:** a client that awaits no reply can lose a write that would have been harmless, if another gateway was the shard's last writer. A client that awaits its replies is not affected.
- **Tests:** `test_disconnect_request.py`, `AbandonedWrite`, and the simulator's check of closed connections, which no longer has a grace period for writes.
