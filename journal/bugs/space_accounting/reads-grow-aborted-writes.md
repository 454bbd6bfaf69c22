# Reads beside a snapshot filled the metadata maps

- **Found by:** a model-run tester.
- **Symptom:** with one of three racks down, reads through two gateways slowed down, and then failed with "no space for the seal".
- **Cause:** each takeover of a held tail sealed one skipped version, which its aborted writes did not cover. Those of the next owner were therefore not adjacent, and never merged.
- **Fix:** they cover the skipped version.
- **Cost:** none.
- **Test:** `HeldTail.ReadsOfTwoGatewaysDoNotGrowTheSealRecord`.
