# The dashboard keeps a healthy summary without a status

- **Found by:** an independent tester.
- **How it showed:** with the directory voters dead, or the gateway paused, the cards still said "102 healthy".
- **Cause:** only the badge and the pool table showed an unknown state.
- **Fix:** the cards show `?`, and the server card counts the server list while that is current. A banner appears after
  5 s.
- **Tests:** `test_counts_servers_without_the_directory`, `test_paused_gateway_leaves_no_health_report`.
