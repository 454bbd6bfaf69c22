# A fenced server serves old data and acknowledges writes

- **Found by:** a model-run tester, on real processes.
- **Symptom:** the fenced holder of a one-copy pool was started again. A gateway that had missed the recovery read old data from it, and up to 128
  acknowledged writes were lost.
- **Cause:** the data path never checked the fence. The process polled it every 3 s, and served from its start until gossip had told it.
- **Fix:** a server stops serving when it learns of its fence, which each gossip acknowledgment now tells it. After a start, it serves only once a
  manager has called it, or up to eight peers have answered or have been silent for 0.5 s.
- **What remains:** a fenced server that reaches no other server cannot tell that from an outage of all others, in which it must serve. Assumption A3
  therefore asks that it stays stopped.
- **Cost:** without a manager, and beside a dead peer, a restarted server serves 0.5 s later.
- **Test:** `FencedServer.ServesNoGatewayThatHasMissedTheRecovery`.
