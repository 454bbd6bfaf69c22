# A leader without a quorum began a change of the voters

- **Found by:** seed 910024784 of `identities`, as "no leader".
- **How it showed:** one of three voters had lost its disk, and another rebooted. The leader stays for 12 s while a voter answers but
  still recovers. It appended a joint config, which it could not commit.
- **Cause:** it checked only that a majority of the new voters answered. Every later election needed that majority too, so the group
  stayed without a leader if the old voters returned and the new ones failed.
- **Fix:** a majority of the present voters must also have answered since the request.
- **Left:** a reboot within the round trip of the joint entry. [That case](../placement/failed-voter-dropped.md) needs `server confirm`.
- **Test:** `GroupHostTest.LeaderWithoutAQuorumStartsNoVoterChange`.
