# `pool delete` takes a rejecting firewall for stopped replicas

- **Found by:** an independent tester.
- **How it showed:** all replicas and a gateway were behind `reject with tcp reset` rules, and a client attached there. An unforced
  `pool delete` succeeded, and warned that no replica ran.
- **Cause:** the guard is waived if the host of every replica refuses connections.
- **Open in 0.4.1.** In one history the replicas' processes were killed, and `deleted_pool_serves_attachment.py` requires that the unforced
  command succeeds. In the other, a firewall answers each packet as a host without those processes would, and the command must fail.
  The reachable servers receive the same packets in both. Without that script's requirement, the fix is to delete
  `are_all_replicas_stopped`. The warning now says only that the replicas refuse connections.
- **Test:** `test_rejecting_firewall_does_not_pass_for_stopped_replicas`, `ShardMajority.BlocksAPoolDeletionAlthoughEveryReplicaRefusesConnections`.

An independent review accepted this, with the gateway killed too in the first history. It rests on that script's requirement, and on no
guarantee, so the case stayed a known issue. Release 0.5.0 [dropped that requirement](../../deletion-and-names.md), and the exception.
