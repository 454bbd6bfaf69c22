# The clone of a whole host was admitted at another address

**Found by** the developers, who listed it as an assumption of 0.5.0. A clone with its original's name, machine ID and host record started at another
address, while the original and a second replica were cut off. It acknowledged a write, and the original's side still read the previous value.

**Cause.** A disk that matched its host record counted as rebooted at any address. That spared a real reboot at a new address the wait of 0.4.1.

**Fix.** A server reports a match only for its incarnations at the present address, unless it runs with `--trust-host-record`. It is then a possible
clone to every manager, and is admitted without an operator once the other replicas have stored its suspension. Otherwise the status
names `server confirm`, which now also states that no other copy of the disk will run. That ends the wait of every possible clone, also on another host or
without its record:

- A confirmed disk continues every incarnation since it was last found old. The manager starts no suspension that could not admit the member, so the
  config still names such an incarnation, and the command needs no manager. A copy that lacks that incarnation stays a possible clone.
- A suspension records the process and its number of confirmations. Only a later confirmation of that process ends it, and also makes the member intact.
  Accepting any confirmation would admit an original that was confirmed before its clone took over.

**Failed attempt.** Deciding this on the manager. It does not know that a server will trust its record 10 s later, and 28 of 1,500 seeds of `identities`
lost their availability, all with that flag.

**A wrong exception.** The first version also accepted the address of an earlier process in the same boot. A model-run tester showed that a clone
which first starts with its original's `--advertise`, unseen by any peer, was then admitted at its own address.

**In an upgrade.** The same tester showed that a manager of 0.5.0 suspended such a server for good, because it ignores the confirmation. A server
whose disk has not stored the open version gate therefore reports its match as 0.5.0 does. A clone from that time is still admitted.

**Cost.** After a reboot at a new address, a shard with an absent replica or without a manager waits for `server confirm`. That is wider than the proof in two cases:
[all replicas run without a manager](new-address-without-manager.md), and [the absent voter is a standby in the same rack](voteless-standby-blocks-new-address.md).
The simulator excuses neither. A confirmation of a real clone can now lose writes, as that of a restored disk could before.

**Left.** The clone at its original's address, and a restore under `--trust-host-record`. Both have the bytes, the address and the peers of a reboot
that must serve: see the proofs for [the clone](disk-copy-at-same-address.md#what-no-protocol-can-prevent) and for
[the restore](../../../docs/internals/proofs.md#a-rebooted-server-and-the-absent-ones-were-a-write-quorum). Telling them apart by
[the storage's identity](disk-copy-behind-partition.md) has failed before.

**Tests.** `ThreeCopies.CloneOfAWholeHostWaitsAtAnotherAddress`, `PossibleClone.*`, `test_host_record.py`, `Resumption.*RebootAtANewAddress*`;
for what is left, `ThreeCopies.KnownIssueCloneOfAWholeHostAtItsAddressLosesAWrite` and `test_disk_assumptions.py`.

**Changed tests.** Three required that a confirmation on another host has no effect. They now require the wait without it, and two of them its end with it.
