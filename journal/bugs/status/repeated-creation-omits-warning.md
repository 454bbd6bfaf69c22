# A repeated creation omitted the warning about too few racks

- **Found by:** a model-run tester.
- **Symptom:** With one of three racks down, the second of two identical requests succeeded without `Fedpool-Warning`,
  and the volume was then lost with two racks.
- **Cause:** The manager answered "already exists", an error without a warning, which the client turned into a success.
- **Fix:** The client then sends an empty change of that volume, which the manager confirms like any other.
- **Test:** `ChangeInThreeRacks.WarnsHttpClients`.
