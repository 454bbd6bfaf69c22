# A volume identifier is reused after a rebuild

- **Found by:** an independent tester.
- **How it showed:** a rebuild lost 1,025 creations. A new volume got the identifier of a lost one, whose client then
  overwrote it.
- **Cause:** the rebuild skipped only 1,024 identifiers.
- **Fix:** it skips 1/64 of the remaining identifiers, at first 67 million, and 2^32 revisions instead of 2^20. A
  gateway also fails every request to a volume that a rebuild has lost ([map
  verification](lost-resize-splits-volume-map.md)).
- **Cost and limits:** longer export names after a rebuild. The skip is still a bound: at 200 creations a second, the
  survivors would have to miss four days of them.
- **Tried and rejected:** refusing creations while a voter lags by 1,024 would stop them in a rack outage.
- **Tests:** `LostCatalog.IdentifierOfALostVolumeIsNotReused`, `tests/reproductions/volume_id_reused_after_rebuild.py`.
