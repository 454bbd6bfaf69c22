# A running gateway never used a shard that a rebuild had created anew

- **Found by:** an independent tester.
- **How it showed:** after a second rebuild and `pool accept-loss`, a healthy pool gave `EIO` until the gateway
  restarted.
- **Cause:** the new shard started below the config number that the gateway knew.
- **Fix:** the gateway discards what it knows of a shard whose config has a later rebuild and no higher number.
- **Rejected:** a higher first number, since no survivor knows a bound.
- **Cost:** the volume fails its requests until those that use the lost shard have timed out, for up to 25 s.
- **Tests:** `LostConfig.RunningGatewayUsesAShardThatIsCreatedAnew`,
  `tests/reproductions/gateway_ignores_recreated_shard.py`.
