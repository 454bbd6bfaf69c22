# `cluster init` counts a silent server twice

- **Found by:** the developers, as a cost of [another fix](partitioned-inits-create-two-clusters.md), and by an independent tester.
- **How it showed:** with two of three servers running and host names in `--join`, the command refused.
- **Cause:** it compared join addresses and advertised addresses as text.
- **Fix:** if the quorum fails, it resolves the silent addresses of both kinds, and counts those with a common numeric address once.
- **Cost:** name lookups in that case. A join address on another interface of the server still counts separately, because nothing
  shows that it is the same server.
- **Test:** `tests/reproductions/init_counts_silent_server_twice.py`, which CI runs.
