# A reboot at a new address waits for a manager

- **Found by:** the developer of the resumption (KC2).
- **How it shows:** all three replicas run after a power loss, one at a new address. Without a voter quorum, reads fail.
- **Cause:** that process may be a clone, and only a manager can suspend its original.
- **With another replica absent,** [no protocol can serve](../../../docs/internals/proofs.md#a-server-on-another-host-may-be-a-clone).
- **Failed attempt,** for the case that all replicas run: resume once the original and the members that have not recorded it are no
  majority. Every resumption needs that rule, because the original may in turn reboot at its own address beside the clone. The test below
  then reads, but a reboot or a new rack beside one absent replica no longer does (seven tests fail).
- **Rejected:** trusting the same host and storage at any address [admits a clone](voteless-standby-blocks-new-address.md).
- **Not tried:** applying the rule only after a resumption at another address. The records do not name addresses.
- **Test:** `Resumption.KnownIssueRebootAtANewAddressWaitsForAManager`.

**Ended by** the [host record](../../host-record.md). A disk that matches its record resumes at any address. A disk that moves to another host still needs a manager.
