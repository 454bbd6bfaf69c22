# `pool show` failed although a reachable voter of the directory listed the pool

- **Found by:** the simulator, in about 1 of 1,500 default seeds ("wrong report: no status").
- **How it showed:** every server of a pool was silent, and the directory had no leader. If its reachable voters had restarted
  since the last leader, the status query failed with "the directory is unavailable". Otherwise it reported the pool as
  `unavailable`.
- **Cause:** a voter that has not caught up may have an old disk and list a deleted pool, so the lookup discarded its entry
  and searched the fleet. When that search found nothing, no source remained.
- **Fix:** `AdminClient::find_pool` uses such an entry last. It never concludes from that voter that a pool is absent.
- **Later:** `pool list` and `cluster status` still failed. They now use that voter's list, and add the pools that running servers hold.
- **Tests:** `RestartedDirectoryVoter`.
