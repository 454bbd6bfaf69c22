# A rebuild waited for the earlier disk of a removed server

- **Found by:** the simulator, in 1 of 50,000 seeds.
- **How it showed:** a server got an empty disk, and was later destroyed and removed. A group that needed a rebuild had no
  leader, and asked the operator to remove that server.
- **Cause:** `server remove` took the identities from the listing of the server's rack. A server that had just joined gave that
  listing, and knew only the latest disk. Its removal uncovered the earlier disk in the views of the others.
- **Fix:** the command also asks up to 256 servers for other disks with that name and address.
- **Cost:** that many more calls per removed server. Servers before 0.4.1 report only the latest disk, so a second removal may
  be needed during an upgrade.
- **Test:** `ReplacedDisk.IsRemovedWithItsServerAlthoughANewServerListsTheRack`.
