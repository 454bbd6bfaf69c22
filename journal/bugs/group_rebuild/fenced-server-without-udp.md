# A fenced server without UDP served old data

- **Found by:** a model-run tester, on real processes.
- **Symptom:** As in [the first case](fenced-server-acknowledges-writes.md), although the server reached every peer over TCP.
- **Cause:** Only datagrams told it of its fence, or of a recovery.
- **Fix:** If no peer answers its datagrams at the start, it exchanges the cluster state over links before it serves. Any server
  repeats that with one known peer per probe period while it has received no datagram for three.
- **Regression:** A model-run tester showed that new servers without UDP joined this way, took data, and knew no racks for its repair. Only a
  server that belongs to a cluster now asks over links. A cluster of one server still admitted them, by calling them as its join addresses, so
  a new server also refuses that call until it has received a datagram (`NewServerWithoutDatagrams.*`).
- **Cost:** A server without a manager whose peers are all silent serves up to 0.5 s later.
- **Test:** The cases of `FencedServer.ServesNoGatewayThatHasMissedTheRecovery` without datagrams.
