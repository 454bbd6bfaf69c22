# An abandoned DELETE destroyed a later volume after a partition

- **Found by:** a model-run tester.
- **Symptom:** The client timed out and closed its socket while the gateway's host was cut off. After the partition, the
  gateway deleted the volume that had been created under that name since.
- **Cause:** The [earlier fix](abandoned-delete-destroys-new-volume.md) took the absence of a FIN for a connected
  client, but TCP repeats a lost FIN only after seconds.
- **Fix:** Between the resolution of the names and the change, the gateway sends the first bytes of the status line, and
  waits for their acknowledgment. A closed socket answers them with a reset. The proof is that of the NBD server, and
  every call of a manager passes through it. An interim response would have confused simple clients.
- **Cost:** One round trip to the client per change. Behind a proxy, the proof covers only the proxy's connection.
- **Test:** `test_deletion_whose_fin_is_lost_spares_a_later_namesake`.
- **Follow-up:** a second tester revoked a later gateway credential in the same way. Credentials of gateways, drains, maintenance
  and removals now take the proof too (`test_revocation_whose_fin_is_lost_spares_a_later_credential`). A late creation can
  still leave an empty pool.
