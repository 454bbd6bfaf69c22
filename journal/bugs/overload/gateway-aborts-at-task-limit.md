# A gateway aborted at its limit of tasks

- **Found by:** a model-run tester.
- **Symptom:** With a hung key program, 80 attachments reached `RLIMIT_NPROC`, and the gateway ended with SIGABRT. So
  did a write of the peer cache at the limit. A key program whose file could not be opened stopped all volumes of the
  thread.
- **Cause:** Four places started a thread without catching `std::system_error`. Each attachment ran its own program, and
  `posix_spawnp` ran on the event loop.
- **Fix:** `run_on_thread` returns that failure as an error. The key program starts and is reaped there, on at most 256
  threads, and the peer cache repeats its write at the next poll. Concurrent attachments of a volume share one call. A
  thread that cannot start with the gateway ends it with a message.
- **Cost:** An attachment that arrives during a hung call is refused after up to 20 s instead of 10 s.
- **Test:** `test_process_limits.py`.
