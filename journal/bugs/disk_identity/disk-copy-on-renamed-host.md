# A disk copy that took its address on another host lost writes

- **Found by:** an independent tester.
- **How it showed:** the copy resumed without a manager and acknowledged writes. The original then served without them,
  because its host had not rebooted.
- **Cause:** an address stood for a host ([bug-old-disk-after-resumption.md](old-disk-after-resumption.md)).
- **Fix:** each server names its host by a checksum of `/etc/machine-id` and the host name, and configs record it.
  Another host counts as a new address: the member does not resume, the manager suspends it, and a confirmation does not
  cover the former host.
- **Not covered:** [two hosts that share](disk-copy-at-same-address.md) the address, the name and the machine identifier.
- **Cost:** 5 bytes per reference to a
  server. A host that is renamed during a reboot waits as at a new address.
- **Tests:** `TwoCopies.CopyThatTakesTheAddressOnAnotherHostDoesNotResume`,
  `ThreeCopies.CopyThatTakesTheAddressOnAnotherHostWaitsForTheOtherReplicas`,
  `tests/reproductions/disk_copy_on_renamed_host.py`.
