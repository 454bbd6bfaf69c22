# A gateway of 0.5.0 that only read failed a write of the only guest

- **Found by:** a model-run tester. It came with the [last-writer record](../../last-writer.md).
- **Cause:** Members mark each epoch of such a gateway as shared at its fence, because it may write without a record.
- **Fix:** The mark stays, but each member also remembers, in memory, the record before it and the last epoch with a tenant's write.
  If all members answer a fence, and none has had a write since the first mark, the gateway judges by the earlier record.
- **Rejected:** A mark at the first write instead of the fence: a settlement of 0.5.0 spreads a minority's write without its mark.
- **Cost:** One comparison and one store per request on a member, and up to 12 bytes in each reply to a fence.
- **What remains:** A member is absent, or has restarted or left since the mark. The reader then counts as a
  writer (`KnownIssueOfUnregisteredReader`).
- **Tests:** `UnregisteredReader.FailsNoResentWriteOfTheOnlyWriter`, and `GatewayThatDoesNotRegisterCountsAsAWriter` for the opposite.
