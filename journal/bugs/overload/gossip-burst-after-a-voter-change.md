# A rack with a voter of the directory caused a burst of gossip

**Found by** the full-size runs of `thousand_servers`. In about a third of them, 37,000 further datagrams were sent 4 to 5 s after the kill, and 22% to 56% of the requests of those seconds were late.

**Cause.** A quarter of the racks had a voter of the directory. Its replacement changes the cluster record, and every server that learned of the change sent a burst and opened a connection to fetch it,
all within a second. One change cost 19 datagrams per server (simulated, 250 servers), so two explain the count. The voters of those runs were not recorded, so the match is the only evidence.

**Fix.** In a fleet of over 200 servers, a record that retains a majority of the known voters spreads with the routine gossip. A recovery, an upgrade or a removal still causes a burst.

**Cost.** The list of voters may be outdated for about 10 s.

**Test.** `VoterChangeTest.ReplacementOfOneVoterCausesNoBurstInALargeFleet`.
