# A write before NBD_CMD_DISC was dropped because of a client that had long ended

- **Found by:** a model-run tester. It came with the [last-writer record](../../last-writer.md).
- **Symptom:** A client connected, sent writes and `NBD_CMD_DISC`, and closed. They were dropped if another gateway had written the shard before.
- **Cause:** The gateway first saw the other writer at its own fence, after the close, and had to assume the worse order.
- **Fix:** The gateway fences the volume's shards before the last reply of the handshake. The thread that serves the volume now
  sends that reply. What those fences find precedes every write of the connection.
- **Rejected:** The age of the last write, as the members measure it, would rest on clocks. The manager's list of attachments is a
  hint. A probe without a fence leaves the other gateway free to zero unwritten blocks, which stores nothing.
- **Cost:** The fences of the first requests move into the handshake, also for shards that the client never uses. A connection deposes
  another gateway once. The handshake waits up to 1.5 s for a shard that does not answer. Requests are unchanged.
- **A gap,** from a second model-run tester: any later epoch, as for a reader, a snapshot or a server's restart, still dropped a write to an
  unwritten block. The unchanged record did not show whether its writer had zeroed that block meanwhile. Such a zeroing now stores its epoch in
  the record, which costs one durable round for the first one in an epoch, and 9 bytes. The members' memory of the last write was rejected,
  because a restart erases it. A new version of the record would fail a resent write of the only guest.
- **What remains:** While the connection is open, another gateway writes the block. If the block was never written, it suffices that another
  writer registers in its shard, or zeroes unwritten blocks there. The gateway cannot tell whether that preceded the close. The same holds for a shard that was down during the handshake.
  A reader on a gateway of 0.5.0 can count as such a writer, and a block that a settlement stores again after a server's restart counts as written.
- **Tests:** `test_write_of_a_closed_socket_follows_an_earlier_writer`, `test_write_of_a_closed_socket_yields_only_to_a_change_in_a_later_epoch`.
