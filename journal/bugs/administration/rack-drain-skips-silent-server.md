# A rack's drain skips a silent server

- **Found by:** an independent tester.
- **How it showed:** `server drain --rack --wait` succeeded while a restarting server kept its replicas.
- **Cause:** silent servers were left out of the selection.
- **Fix:** the command changes nothing and names them, unless they were last seen in the requested state. Cost: a dead
  server must be removed first, or the others named.
- **Tests:** `RackDrain.ChangesNothingWhileAServerOfTheRackIsSilent`,
  `tests/reproductions/rack_drain_skips_silent_server.py`.
- **A second cause:** a listing reuses the probes of one just before it, so the drain could still change some servers
  and then fail. The test showed it once `cluster init` listed the fleet. The command now probes each server first.
