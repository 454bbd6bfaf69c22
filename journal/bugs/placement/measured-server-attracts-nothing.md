# A server with a measured disk never attracts a replica

- **Found by:** an independent tester.
- **How it showed:** with the default installation, a new server stayed at 0% beside others at 78%.
- **Cause:** the measurement formats the store, so the first start counted as a restart. Also, the measured disk had
  seven times the IOPS of the others, and the price for stranding them vetoed every move.
- **Fix:** a start is the first one if the store has no metadata. A move that leaves its destination 50 points less
  utilized than its source needs no lower price.
- **Wrong guess:** that the first cause was the only one. The script failed until the measured figures were given as
  flags and failed too.
- **Tests:** `tests/reproductions/measured_server_attracts_nothing.py`.
