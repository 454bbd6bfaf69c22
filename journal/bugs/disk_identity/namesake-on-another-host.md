# A new server passed for the replaced disk of its stopped namesake

- **Found by:** the developers, by reasoning, and then shown in simulation.
- **How it showed:** a new server had the name and rack of one that was stopped or cut off. An old disk then ended its search
  and forked the directory. A clone was admitted, and its original returned stale data.
- **Cause:** only one disk is faulty at a time, so a replaced disk is not waited for. The name and rack counted as proof of
  a replacement, and for a rebooted voter the name and address. The listing of the fleet also hid the stopped server from searches.
- **Fix:** one rule, `has_replaced_disk()`, requires the same host too. A server of 0.4.0 or earlier names no host, and needs
  the same address. A namesake on the same host is that server with an empty disk, so a clone or an old disk beside it is
  a second fault.
- **Failed attempt:** requiring the same address too. In 13 of 2,000 `small_groups` seeds, instead of 1, a group or shard then
  waited although only one disk was faulty.
- **Cost:** if a new host takes the name of a dead one, searches and possible clones wait for `server remove` of that name, as
  they do for any dead server.
- **Tests:** `ThreeCopies.NamesakeOfAnAbsentReplicaAdmitsNoClone`, `ThreeServers.NamesakeOfAnAbsentVoterAdmitsNoConfirmedClone`,
  `ThreeServers.NamesakesDoNotAnswerTheSearchOfAnOldDisk`,
  `ThreeServers.NamesakeThatTakesTheAddressOnAnotherHostReplacesAVoterOnlyAfterItsRemoval`.
