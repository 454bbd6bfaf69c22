# A removed server exits with the only copy after a stall

- **Found by:** a model-run tester, on real processes.
- **Symptom:** a server that was removed by mistake exited at a disk stall during its drain, and advised to erase its disk. That had the only copy.
- **Cause:** a stall of 5 s counted as a dead disk.
- **Fix:** a stalled server exits only once every manager has disowned its grants, and it has no vote. A server that exits with grants advises to keep the disk.
  Lowering the slowdown of an emulated device now clears its queue, because the tester's stall would otherwise have lasted for hours.
- **Cost:** a removed server with a dead disk that a pool still needs runs until it is stopped, or fenced.
- **Test:** `RemovedServerWithTheOnlyCopy.OutlastsAStallOfItsDisk`.
