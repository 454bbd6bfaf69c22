# Suspected: a revoked credential keeps working on a gateway that reaches no voter

- **Found by:** a review of the limits in docs/security.md, which says that connections stay open while the pool's metadata is unreachable.
- **Result:** not reproduced, in simulation. `credential revoke` succeeds only once every majority of every shard has a member that stores the
  revocation. A gateway that could reach nothing but two replicas of one shard, in a fleet of 40 servers, still read that shard and found the
  credential revoked.
- **What remains:** the command has failed as unconfirmed, and the gateway reaches only members that missed it. Those cannot tell this from an
  outage of the manager, in which they must serve.
- **Not built:** gateway credentials for single pools, and the revocation of a single pool token. Both are documented limits, and new features.
- **Test:** `PoolCredentialInAWidePool.RevocationReachesAGatewayThatCanReadOnlyOneShard`.
