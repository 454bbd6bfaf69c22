# A volume that is created during a move overfills the old server

- **Found by:** an independent tester.
- **How it showed:** after the move was cancelled, a pool stored 182 MiB under a grant of 32 MiB. Its neighbor got `ENOSPC`.
- **Cause:** volumes were limited by the grants of the next replicas only, although a leaving replica takes every write.
- **Fix:** the grants of the leaving replicas limit them too. A new or former destination joins only if its grant covers
  the volumes, which may have grown since its auction.
- **Cost:** capacity that needs a move is usable only once the move has ended.
- **Failed attempt:** the creation waited 5 s for any such move, which is futile at real sizes. It now waits only for
  nearly empty shards.
- **Tests:** `LeavingReplica.LimitsNewVolumesToItsGrant`, `tests/reproductions/cancelled_move_overfills_server.py`.
