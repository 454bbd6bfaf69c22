# A pool was unavailable whenever no voter answered

**Found by** the review of the simulator's exemptions (KD2). A pool with more members than voters can serve I/O while all its
voters are silent. The status said unavailable without asking anyone, and the checker skipped such reports.

**Fix.** The client finds the layout as a gateway does, and a member runs the inspection that a voter runs without a manager.
A shard whose config no member has counts as unreadable. The checker's exemption is gone.

**Cost.** Up to 6 s more for a status or listing, if a pool without a reachable voter has other members. A listing inspects
8 such pools at a time, because each may need a search of the fleet; those left after 6 s stay unavailable. One new optional
field in the request.

**Test.** `StateWithoutVoters`.
