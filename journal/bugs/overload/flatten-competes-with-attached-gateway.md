# A flatten took the shards from the gateway that attached its clone

- **Found by:** a model-run tester.
- **Symptom:** a clone that was attached after `volume flatten` had six times the write latency, and missed its p99.
- **Cause:** the manager chose the runner once. Its own server then competed with the gateway for each shard.
- **Fix:** it ends its own flatten or cleanup once a gateway serves the volume, and assigns the task to that gateway.
- **Cost:** the new runner lists the finished blocks again.
- **Test:** `TaskDispatcher.FlattenMovesToAGatewayThatAttachesItsVolume`.
