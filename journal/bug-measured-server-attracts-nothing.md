# A server with a measured disk never attracts a replica

- **Found by:** an independent tester.
- **How it showed:** with the default installation, a new server stayed at 0% beside others at 78%.
- **Cause:** the measurement formats the store, so the first start counted as a restart.
- **Fix:** a start is the first one if the store has no metadata.
- **Tests:** `tests/reproductions/measured_server_attracts_nothing.py`.
