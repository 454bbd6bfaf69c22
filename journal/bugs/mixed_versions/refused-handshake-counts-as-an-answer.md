# A refused handshake counted as the callee's answer

- **Found by:** CI, in `test_processes_that_miss_the_upgrade_are_refused_and_lose_nothing`.
- **Symptom:** `pool create` failed with the version error of a 0.4.1 server, although the other servers sufficed. With eight
  concurrent creations right after the restart, 2 of 8 runs failed.
- **Cause:** For about two seconds, gossip listed that server as alive, and a creation was delegated to it. The handshake failed with
  `kFailedPrecondition`, which is not retried. Other callers give that code a meaning: a seal takes it for a superseded epoch, and a
  lookup for an unregistered pool.
- **Fix:** The calls of a server or gateway to an incompatible peer fail with `kUnavailable`, with the same message. So do a server's
  calls to a peer with another secret. Commands keep the codes, and so still fail at once.
- **Cost:** None.
- **Tests:** `Upgrade.IncompatibleServerFailsNoPoolCreation`, `EndpointTest.DaemonGetsUnavailableFromARefusedPeer`.
