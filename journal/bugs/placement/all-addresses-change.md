# Two servers at new addresses did not find each other

- **Found by:** `removals` seed 910129731 of 0.5.0, where it was listed as an undiagnosed fault of pools with two
  copies.
- **Symptom:** With the third server absent, a pool served no read, although its replica and its standby ran.
- **Cause:** The replay shows that both had restarted at new addresses just before the third fell silent. Each kept
  calling the other's former address, and their join addresses were outdated too. The number of copies plays no part.
- **Fix:** Open. Only a client that reaches both could introduce them. One valid `--join` address on either server ends
  the outage.
- **Test:** `AllAddressesChange.*` replaces the pinned seed, which any change of the protocol turns into another run.
