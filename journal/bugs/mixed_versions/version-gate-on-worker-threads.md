# Worker threads of a gateway never saw the version gate open

- **Found by:** a model-run tester.
- **Symptom:** A gateway that started before the last server was upgraded registered no writer for the volumes of its
  worker threads. A guest's resent write then replaced a later acknowledged write, as in 0.5.0, until the gateway's next
  restart.
- **Cause:** Each thread has its own endpoint with its own copy of the cluster's protocol version, and only the main
  thread polls the cluster record. Every test of the gate ran one thread, or started the gateway after the gate had
  opened.
- **Fix:** The endpoints of a process merge the version through `KnownServers` once a second. A shared atomic value was
  the other option; it could change between two checks of one request that does not suspend.
- **Test:** `test_version_gate_threads.py`
