# A resent vhost-user write replaced another client's acknowledged write

- **Found by:** a model-run tester; it was a documented limit.
- **Symptom:** a gateway crashed after storing a guest's write of 2. Another client read 2 and wrote 3. After the restart, the block had 2.
- **Cause:** the device ran each request in its rings as a new write, because nothing showed who had written a block.
- **Fix:** the [last writer](../../last-writer.md). A repeated write fails if another writer may have changed its bytes.
- **Cost:** one durable round per shard and change of the writer, and a metadata record per written object, within its seal allowance. A guest's overlapping writes run one at a time.
- **Tests:** `LastWriterTest`, the focus `guests` with its planted bugs, and the history `guest`.
