# The secret file and group lookups could block the threads that serve I/O

- **Found by:** the review of the root causes, from the code.
- **Symptom:** While the secret file or the group database could not be opened, no request completed.
- **Cause:** Each thread of a gateway or server read the secret file once a second, and each poll of `--nbd-socket-dir`
  looked up the groups of the pools without a socket. `volume attach` on a path in use also kept all guests from
  connecting for 2 s.
- **Fix:** Both lookups run on a `BlockingThread`, and links are reviewed independently of the read. `volume attach`
  refuses a path in use at once.
- **Cost:** One more thread, with one wake-up per second, for each event loop that has links.
- **Remains, by the code:** the creation of a pool's socket and the mapped table of short names use the file systems of
  `--nbd-socket-dir` and `--state-dir` on an I/O thread.
- **Test:** `test_file_that_cannot_be_opened_delays_no_volume`.
