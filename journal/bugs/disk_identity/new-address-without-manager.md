# A reboot at a new address waits for a manager

- **Found by:** the developer of the resumption (KC2).
- **How it shows:** all three replicas run after a power loss, one at a new address. Without a voter quorum, reads fail.
- **Cause:** that process may be a clone, and only a manager can suspend its original.
- **With another replica absent,** [no protocol can serve](../../../docs/internals/proofs.md#a-server-on-another-host-may-be-a-clone).
- **Failed attempt,** for the case that all replicas run: resume once the original and the members that have not recorded it are no
  majority. Every resumption needs that rule, because the original may in turn reboot at its own address beside the clone. The test below
  then reads, but a reboot or a new rack beside one absent replica no longer does (seven tests fail).
- **Rejected:** trusting the same host and storage at any address [admits a clone](voteless-standby-blocks-new-address.md).
- **Worked out, not built:** applying the rule only to the moved process and to a disk that has heard of a later resumption of its own member.
  The original's own entry hides the clone's if both resume at once, and each then serves with another peer.
- **Test:** `Resumption.KnownIssueRebootAtANewAddressWaitsForAManagerOrAConfirmation`.

**Ended by** the [host record](../../host-record.md). A disk that matches its record resumes at any address. A disk that moves to another host still needs a manager. Since 0.6.0, this case [needs `server confirm` again](host-clone-admitted-at-another-address.md).
