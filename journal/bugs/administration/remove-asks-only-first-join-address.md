# `server remove` asks only the first join address

- **Found by:** the set-up of `rebuild_places_lost_shard_anew.py`, in about 1 of 12 runs.
- **How it showed:** "server does not exist" for a destroyed server that two running join addresses knew.
- **Cause:** the first join address had just returned, and all servers that it knew were dead. The command searched only the views of
  the servers that this one listed as running.
- **Wrong guess:** that gossip had not spread the server's record. Every other survivor had it.
- **Fix:** if no listed server knows the name, the command asks all join addresses, also whether that server runs.
- **Cost:** up to 300 ms for an unknown name.
- **Test:** `FleetClientTest.FindsAServerThatOnlyALaterJoinAddressKnows`.
