# `gateway revoke` misses an idle gateway of 0.3.0 (open)

- **Found by:** an independent tester.
- **How it showed:** the command succeeded, and the gateway still wrote. Either its client was idle during a rolling
  restart of the servers, or a newer gateway ran on the same host.
- **Cause:** servers know unnamed gateways only from requests since their start. A named one also hid its host's entry.
- **Fix:** only for the second case: the entry stays while its link is open. The first needs a durable record.
- **Test:** `tests/reproductions/revoke_misses_idle_old_gateway.py`, expected to fail. It passes with
  `TRIGGER=second_gateway`.
