# An empty server at a join address stands for the cluster

- **Found by:** an independent tester.
- **How it showed:** `gateway revoke` succeeded after telling only that server, and `server list` showed one server.
- **Cause:** the listing took the first answer, even without a cluster ID.
- **Fix:** after such an answer, the other join addresses are asked.
- **Tests:** `tests/reproductions/unjoined_server_answers_for_cluster.py`.
