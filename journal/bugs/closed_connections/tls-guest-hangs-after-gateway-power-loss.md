# With the documented TLS options, QEMU hung after the gateway's host lost power

- **Found by:** an independent tester.
- **How it showed:** QEMU had not reconnected after 140 s.
- **Cause:** the dead host had acknowledged every request, so QEMU sent nothing that would draw a reset. The options in
  the manual enabled no keepalive.
- **Fix:** the manual sets `server.keep-alive=on` and `tcp_keepalive_time`. A rebooted gateway knows nothing of the
  connection, so only the client can act. The script fails with `KEEPALIVE=0`.
- **Tests:** `tests/reproductions/tls_guest_hangs_after_gateway_power_loss.py`.
