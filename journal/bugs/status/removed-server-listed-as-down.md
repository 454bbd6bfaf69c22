# A removed server was listed as down for 60 s after its exit

**Found by** `test_every_documented_operation`, in 4 of 8 runs.

**Cause.** A removed server is listed while it drains, with a record that expires after 60 s. Peers erase that record when they hear that
the drain has ended, but keep no tombstone, so gossip could bring it back. The failure detector then marked it as down.

**Fix.** Listings and summaries omit a removed server that is silent. It can still appear as `draining` until its silence is detected.

**Rejected.** A tombstone would have to be gossiped too, because the server's last record reaches only the peers that it contacts before its exit.

**Test.** `RemovedServer.IsNotListedAsDownAfterItsExit`.
