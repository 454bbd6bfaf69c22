# Two NBD clients of one gateway wrote an exclusive volume

- **Found by:** a model-run tester.
- **Cause:** NBD has no client identifier, and one client may open several connections, so all connections counted as one client.
- **Fix:** A client is the peer's process on a Unix socket, and its host over TCP. The gateway lets one of them use its claim. Another
  waits 10 s, and is then refused for as long as it stays connected.
- **Rejected:** One client per connection breaks `nbd-client -C` and `nbdcopy`. The client's name in the catalog would make each new
  process wait for a manager.
- **Cost:** A program that writes from several processes, such as fio with several jobs, needs an ordinary volume.
- **What remains:** Clients behind one TCP address or proxy process, or outside the gateway's PID namespace, count as one. After a
  restart of the gateway, the first to write is the holder.
- **Test:** `test_nbd_clients_of_one_gateway_exclude_each_other`.
