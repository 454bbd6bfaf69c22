# One failed send silenced a connection for good

- **Found by:** a model-run tester, who injected `ENOBUFS`.
- **Symptom:** the NBD connection stayed open and ran requests, but answered none.
- **Cause:** the stream discarded all output after any error, and assumed that the end of its input would follow.
- **Fix:** it repeats a send that lacked kernel memory, and shuts the socket down after any other error that may leave it open.
- **Cost:** none.
- **Test:** `SendError.ClosesTheConnectionAtBothEnds`. The repetition was checked only by injection.
