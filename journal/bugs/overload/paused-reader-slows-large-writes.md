# A paused client slows the large requests of its pool's other connections

- **Found by:** an independent tester.
- **How it showed:** writes of 32 MiB fell from 285 to 60 MiB/s beside a client with 24 MiB of unread replies.
- **Cause:** the pool's backlog of 16 MiB for parts included unsent replies, so large requests ran one part at a time.
- **Fix:** the backlog counts only unanswered requests.
- **Cost:** a further shared counter per pool, written once per 256 KiB.
- **Tests:** `TransmissionTest.UnreadRepliesDoNotSlowTheSplitWriteOfAnotherConnection`,
  `tests/reproductions/paused_reader_slows_large_writes.py`.
