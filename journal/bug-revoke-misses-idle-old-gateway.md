# `gateway revoke` misses an idle gateway of 0.3.0 (open)

- **Found by:** an independent tester.
- **How it showed:** the command succeeded, and the gateway still wrote. Either its client was idle during a rolling
  restart of the servers, or a newer gateway ran on the same host.
- **Cause:** servers know unnamed gateways only from requests since their start. A named one also hid its host's entry.
- **Fix:** only for the second case: the entry stays while its link is open. The first needs a durable record.
- **Test:** `tests/reproductions/revoke_misses_idle_old_gateway.py`, expected to fail. It passes with
  `TRIGGER=second_gateway`.

A durable record does not suffice. In an upgrade, the gateway's last request may have gone to servers of 0.3.0, which record
nothing. An idle gateway of that version sends nothing and never declares a name. So the servers see the same in these
histories, each with `gateway revoke host-7`:

1. The idle gateway runs on `host-7`. Its next write must fail, or else the command.
2. It runs on `host-8`, and `host-7` has a newer gateway that is cut off. The command must succeed, so that the guests can start
   elsewhere, and the write must succeed, because a rolling upgrade fails no request.

A rotation of the cluster secret cuts off every gateway of 0.3.0.

An independent review rejected this as a proof: the command may fail in history 2. It could do so in every cluster that has run
0.3.0, until the next rotation. That was not built.
