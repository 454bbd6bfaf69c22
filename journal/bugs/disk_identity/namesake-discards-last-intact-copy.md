# A namesake makes a stopped server count as gone

- **Found by:** an independent tester.
- **How it showed:** a stopped server's grant was released although it had the last intact copy of a block.
- **Cause:** any running server with its name passed for its successor, and a replaced server was no salvage source.
- **Fix:** only `server remove` ends a salvage source. A namesake at another address is a successor only in the same
  rack. Cost: a server that returns with an empty disk in another rack and at another address is repaired after the
  grace period. Open: a namesake in the same rack still shortens the grace period (for Raft groups, see
  [bug-namesake-forks-group.md](namesake-forks-group.md)). Telling it from a successor needs a record of when each identity took its name.
- **Tests:** `LostBlock.StatusNamesASilentReplicaWhoseNameAnotherServerHas`,
  `tests/reproductions/namesake_discards_last_intact_copy.py`.
