# A manager with a slow link starts no repair (open)

**Found by** a model-run tester. With round trips of 300 ms on the manager's host alone, a dead replica was not replaced within 150 s.

**Cause.** The manager takes its own median round trip for an overload of the fleet, and discounts each silence by 97.6%. Nothing
moves the leadership off that server.

**Not fixed; no attempt yet.** The leadership could pass to a voter with a much lower median.

**Test.** `SingleLink.KnownIssueSlowLinkOfTheManagerStopsARepair`.
