# Servers that changed their addresses in turn lost each other

- **Found by:** the simulator (seed 410047323 at 76353f5).
- **How it showed:** three of four servers ran, each at a new address, and none found another. The only valid join address was down.
- **Cause:** a server saved its view 1 to 10 s after a change. One that restarted sooner forgot the new address of its peer.
- **Fix:** the new address of a known server is saved after 100 ms, or after 1 s in a series of changes.
- **Not covered:** servers that change their addresses within that time, or while the others are down. In the second case, no disk names a
  running server, so only a join address can help.
- **Cost:** up to ten metadata commits a second while addresses change.
- **Test:** `MembershipTest.ServersThatChangeTheirAddressesInTurnNeedNoJoinAddress`.
