# A guest migrated without its claim if the source could not reach the manager

**Found by** a model-run tester. One link was broken, and the destination's writes failed.

**Cause.** Only traffic reports had a relay.

**Fix.** A gateway whose reports need a relay sends the changes of its claims through it too.

**Cost.** One new method between servers.

**Test.** `ExclusiveVolume.PassesOnFromGatewayThatCannotReachTheManager`.
