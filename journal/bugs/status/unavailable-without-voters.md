# A pool was unavailable whenever no voter answered

**Found by** the review of the simulator's exemptions. A pool with more members than voters can serve I/O while all its
voters are silent. The status said unavailable without asking anyone, and the checker skipped such reports.

**Fix.** A member runs the inspection that a voter runs without a manager. The client takes the members' names from the
directory, or for a wide pool finds the layout as a gateway does. A shard whose config no member has counts as unreadable. The
checker's exemption is gone.

**Failed attempt.** Always finding the layout made a listing take 6 s, because the lookup waits for the silent voters again.

**Cost.** Half a second more for a status or listing with such a pool, and up to 6 s if it is wide. A listing inspects 8 such
pools at a time; those left after 6 s stay unavailable. One new optional field in the request.

**Tests.** `StateWithoutVoters`. `SilentVoters` expected the wrong state, and now derives it from the running replicas.
