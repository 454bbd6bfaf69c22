# Two NBD clients of one gateway wrote an exclusive volume

- **Found by:** a model-run tester.
- **Cause:** NBD has no client identifier, and one client may open several connections, so all connections counted as one client.
- **Fix:** A client is the peer's process on a Unix socket, and its host over TCP. The gateway lets one of them use its claim. Another
  waits 10 s, and is then refused until the holder has ended.
- **Regression:** A model-run tester showed that a refusal for the life of the connection stopped a guest that had migrated within one gateway, or
  had replaced one on a dead host. It now ends with the claim, as a refusal by another gateway does (`RefusedNbdClientWritesOnceTheHolderHasFinished`).
- **Through a restart:** The first client to write after a restart of the gateway became the holder. The claim now has a checksum of the client's
  name. A client that follows another one writes at once, and the catalog learns its name in the background. The holder keeps the claim while it
  has any connection, and for 3 s after the restart, which a new client therefore waits (`KeepsTheNbdClientThatHasFollowedAnotherThroughARestart`).
- **Rejected:** One client per connection breaks `nbd-client -C` and `nbdcopy`. Waiting for the client's name to reach the
  catalog would make each new process depend on a manager.
- **Cost:** A program that writes from several processes, such as fio with several jobs, needs an ordinary volume.
- **What remains:** Clients behind one TCP address or proxy process, or outside the gateway's PID namespace, count as one. A restart
  forgets a holder whose name no manager has stored.
- **Test:** `test_nbd_clients_of_one_gateway_exclude_each_other`.
