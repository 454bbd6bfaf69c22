# A guest from after a rollback is refused when it leaves a gateway of 0.5.0 (open)

- **Found by:** a model-run tester, with QEMU. It came with the [refusal of earlier guests](migration-after-rollback.md).
- **Symptom:** While a rollback refuses some gateway, a guest that migrates from a gateway of 0.5.0 gets I/O errors until it reboots.
- **Cause:** 0.5.0 writes no checksum to the rings. Those of a guest from before the rollback and of a later one can be identical,
  and nothing else that a gateway has written migrates.
- **Options:** These were compared on paper; none was built.

  | Option | Why not |
  |---|---|
  | Admit rings without a checksum | An outdated guest of a gateway of 0.5.0 would write. That bug was worse. |
  | Hold the requests until the refusal is cancelled | An operator who finds no client left on the refused host cancels it, and so admits the outdated guest. |
  | Refuse such rings only if a refused gateway ran 0.5.0 | It needs new fields in the reports and the catalog, and leaves that case. An upgraded gateway can also have such rings, from a paused guest. |

- **Workaround:** Stop the clients of the refused gateways and cancel the refusal, as `volume rollback` advises, before the migration.
- **Test:** `test_guest_from_after_a_rollback_migrates_from_a_gateway_of_the_previous_release`, an expected failure that also runs
  the workaround.
