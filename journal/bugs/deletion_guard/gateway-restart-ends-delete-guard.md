# A gateway's restart ends the delete guard of an idle client

- **Found by:** an independent tester.
- **How it showed:** after SIGTERM of a gateway, `volume delete` deleted the volume of a client that was about to reconnect.
- **Cause:** the shutdown reported each connection that it closed as a detachment. In 0.4.0 the process exited before that report
  left. Now busy connections linger.
- **Fix:** a connection that the shutdown closes stays in the reports, and so expires like those of a killed gateway.
- **Cost:** none. A client that does not reconnect within 30 s is unguarded, as documented.
- **Tests:** `TransmissionTest.ShutdownReportsNoDetachment`, `tests/reproductions/gateway_restart_ends_delete_guard.py`.
