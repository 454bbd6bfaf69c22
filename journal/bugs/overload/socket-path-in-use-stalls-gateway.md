# A pool's socket path that was in use stopped the I/O thread

- **Found by:** a model-run tester.
- **Symptom:** Requests of other pools took 2 s, every 3 s.
- **Cause:** Each poll repeated `listen()`, which waits 2 s for the exit of a predecessor.
- **Fix:** The poll listens only on a path that is free.
- **Test:** `test_socket_path_in_use_does_not_stop_the_thread`.
