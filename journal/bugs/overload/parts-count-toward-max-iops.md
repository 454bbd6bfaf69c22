# `--max-iops` counted each part of a large request

- **Found by:** a model-run tester.
- **Symptom:** With `--max-iops 4`, a volume completed 0.25 requests of 8 MiB per second over NBD, and 1 over vhost-user.
- **Cause:** Both protocols split a request above 2 MiB, and the limiter could not tell a part from a request.
- **Fix:** A later part is charged only its bytes. The same holds for the gateway's own retry of a guest's request. The
  manual's exception for a gateway that is short of memory is gone.
- **Cost:** None.
- **Test:** `test_large_request_counts_once_toward_max_iops`.
