# `FedpoolSloMissed` fired after two misses

- **Found by:** a model-run tester.
- **Symptom:** The manual says three.
- **Cause:** `increase()` extrapolates, so two misses gave slightly over 2.
- **Fix:** The rule compares with 2.5.
- **Test:** `tests/integration/alerts_test.yml`.
