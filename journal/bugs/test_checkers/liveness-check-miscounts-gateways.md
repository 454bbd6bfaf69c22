# The simulator took a conflict of two gateways for an outage

- **Found by:** a model-run tester, in seed 1270111346 of the focus `encryption`.
- **Cause:** encrypted volumes add gateways, but the check counted those of the scenario.
- **Fix:** it counts the cluster's.
