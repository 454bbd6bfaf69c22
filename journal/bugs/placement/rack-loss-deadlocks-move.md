# One crash during a move blocked writes and the repair for good

- **Found by:** an independent tester.
- **How it showed:** with four racks and three copies, a replica failed during a drain or a rebalancing move. Three
  racks held the shard, but it stayed at two copies.
- **Cause:** the leaving replica could stay only if its server won an auction for a second grant, which a full or
  draining one cannot.
- **Fix:** after a failed auction, a leaving replica fills the vacancy.
- **Tests:** `BlockedMove`, `tests/reproductions/rack_loss_deadlocks_move.py`.
