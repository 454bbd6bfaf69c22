# A reader closed the connection of a writer on a slow link

- **Found by:** a test of [overloads](slow-link-amplifies-writes.md). An independent tester showed the same with one paused server and no slow link.
- **How it showed:** a gateway with 20 Mbit/s closed its writer's connection, although the second gateway only read other blocks.
- **Cause:** the reader's fence reached every member, and found a write on one of them. Its settlement read the block from a quorum
  without that member, and stored the previous contents again. Such a fence leaves no seal, so the writer took those for a competing write.
- **Fix:** that read also waits for the holders, for up to 100 ms. The write takes effect, and its gateway finds its own bytes.
  Either outcome is correct, so no safety depends on the timeout.
- **Cost:** one more probe per holder and range, in a settlement that has such a write.
- **Left:** a connection still closes if a holder answers later, or a second settlement stores the block
  (`KnownIssueOfDeposedWriter.SecondSettlementOfAReaderClosesTheConnection`).
- **Tests:** `PartlyStoredWrite.*`, `tests/reproductions/slow_gateway_link_closes_connection.py` and `server_pause_closes_writer.py`.

At 00f993f, the script failed once on an overloaded host. That is not diagnosed.
