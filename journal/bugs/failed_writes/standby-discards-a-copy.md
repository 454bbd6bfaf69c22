# A standby discards one of four copies (open)

**Found** by default seed 70004902, one of 20,000: five racks of one server, four copies, trusted host records, and overlapping faults.

**Symptom.** Standby server-4 discards version 1000000003.1 of block 110 under config 30, converged through 27. The version is then in three racks. No read was wrong.

**Cause.** Not diagnosed. A second earlier, the replica on server-0 had restarted in another rack.

**Test.** `known_issue_standby_discards_a_copy`, for as long as that seed draws this scenario.
