# A gateway can forge a shard config

- **Found by:** the developers, who listed it as a limit.
- **How it showed:** a gateway credential "permits no administration", yet a member applied any config in a fence or a
  config exchange. One with the highest number blocked the shard, also after `gateway revoke`.
- **Cause:** gateways relay configs so that I/O needs no manager, and nothing authenticated them.
- **Fix:** a server adds a MAC under the cluster secret to each config that it sends to a gateway. A member applies a
  relayed config only with a valid MAC. Otherwise it fetches the configs of the servers that the relayed one names.
- **Cost:** 19 bytes and one HMAC per config in a layout; nothing per read or write, and nothing on disk. A config
  that only a gateway still has waits for a server if it dates from before a rotation or an upgrade.
- **What remains:** a gateway can destroy the contents of any volume, and can make a member start a handshake with an
  address of its choice. A server before 0.4.1 still accepts a forged config, and its peers trust it.
- **Tried and rejected:** signing at the commit. Every stored signature is void after a rotation, the configs of earlier
  versions have none, and each voter stores more. Fetching alone fails if the manager dies after it has answered only a
  gateway.
- **Tests:** `ConfigRelay.*`.
