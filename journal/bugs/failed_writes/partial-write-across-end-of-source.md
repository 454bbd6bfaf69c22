# A flattened clone failed a write across the end of its deleted source

- **Found by:** a model-run tester.
- **How it showed:** an unaligned write failed with `EIO` on every attempt.
- **Cause:** a hole beyond the source made the gateway read both edge blocks from it, and one failure discarded both.
- **Fix:** it reads each block by itself, and fails only if it needs one that it could not read.
- **Cost and limits:** a write across two inherited blocks reads the source twice.
- **Tests:** `Clones.TakeAPartialWriteAcrossTheEndOfADeletedSource`.
