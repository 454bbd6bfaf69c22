# The overcommit check excused a restart with less index memory

- **Found by:** a review of the simulator's checks.
- **Cause:** the ledger could limit its capacity by the memory of the index. No program has set that option since the index
  has pages. Only a simulated fault did, and the check excused the result.
- **Fix:** the option and the exemption are deleted. The fault now lowers `--memory-limit`, which operators can do.
- **No exemptions:** a borrowing grant must fit the advertised capacity like any other. A standby reserves nothing; that its
  data can [take granted space](../space_accounting/standby-data-takes-granted-space.md) is a separate bug, which this check does not see.
- **Test:** the seeded simulation with `--focus declarations`.
