# A pool that served reads was reported unavailable

- **Found by:** the developer of the read-only resumption.
- **How it showed:** `pool show` said "no read quorum" while a read-only replica served reads.
- **Cause:** such a member reports no config, so that no manager counts it. The inspection without a manager used the same report.
- **Fix:** the report names the config of a read-only member in a separate field. The inspection applies the gateway's rule to
  it, and says "serve reads but no writes", with the remedy.
- **Not covered:** the status does not show an unsettled block that waits because the rebooted replica lacks it.
- **Cost:** one protocol field.
- **Test:** `ReadOnlyResumption.StatusIsDegradedOnlyWhileReadsAreServed`.
