# Waiting small writes exceeded the memory limit

**Found by** an independent tester. 6 MiB of 4 KiB writes without a quorum took 385 MiB.

**Cause.** Each payload was a slice that kept a receive buffer of 256 KiB alive.

**Fix.** Payloads below 128 KiB, and small slices of unparsed input, are copied. The same writes take 10 MiB.

**Cost.** One copy of each such payload.

**Test.** `TransmissionTest.SmallPayloadKeepsNoReceiveBufferAlive`.
