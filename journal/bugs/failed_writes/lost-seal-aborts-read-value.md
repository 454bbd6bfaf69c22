# A seal that only a gateway remembered aborted a value that was read

- **Found by:** an independent tester, by reading. A unit test confirmed it.
- **How it showed:** reads returned write 2, and then write 1, within one config.
- **Cause:** C accepted a seal, returned it in the next fence, and crashed before it was durable. A synchronization copied write 2
  to every replica, and a complete fence of gateway 2 left it valid. Gateway 1 then delivered the seal. The
  [earlier fix](stale-seal-aborts-read-value.md) had assumed that a seal's holders disappear only with a new config.
- **Fix:** a gateway keeps the seals above its watermark only for the epoch right after its own, so no owner can lie between.
- **First attempt:** that alone blocked the writes of two alternating gateways while the seal did not fit on a majority, because only
  a fence that delivers a seal can drop it. A complete fence that learns a discarded seal again is now repeated.
- **Cost:** that repeated fence.
- **Tests:** `AbortedWrite.SealThatNoMemberHasStoredDoesNotAbortAValueThatIsReadInTheSameConfig`,
  `AbortedWrite.SealOfAMinorityBlocksNoWriteOfAlternatingGateways`.
