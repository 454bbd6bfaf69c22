# Space with standby data is sold

- **Found by:** an independent tester.
- **How it showed:** a pool that was created in a maintenance window got `ENOSPC` at 146 of 164 MiB, and stayed healthy.
- **Cause:** standbys may fill the ungranted capacity, and the ledger sold it without regard to their data.
- **Fix:** a bid has the size of the standby data, and admission subtracts it for every grant except a repair's. A repair
  may still take that space, and standbys may still borrow a tenth of an emptier store. If the store then fills up, the
  server reports it, and each pool with a replica there is degraded with that reason.
- **Cost:** less capacity is for sale while a server is away. A field in bids and one in reports.
- **Rejected:** applying the limit to repairs, because standbys free their data only once the repair has ended. Without
  borrowing, writes in a sold-out fleet would stop in each rack failure, even on empty disks.
- **Failed attempt** (3315c78a): no borrowing. The other pool's writes then succeeded
  (`StandbyData.KnownIssueBorrowedSpaceFailsTheWritesOfAnotherPool`), but those of the first failed after 5 MiB instead of 22, on nearly empty disks.
- **Tests:** `StandbyData`, `tests/reproductions/standby_data_takes_granted_space.py`.

[Reserved space](../../reserved-space.md) has since replaced these rules and their tests.
