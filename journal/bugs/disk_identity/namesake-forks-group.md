# A namesake let one old disk fork a group

- **Found by:** the developers, by reasoning, and then shown on real processes.
- **How it showed:** of three voters, B was stopped, A rebooted with a backup, and a new server started with B's name and
  rack. A and C elected a leader, and a volume with an acknowledged write vanished.
- **Cause:** a rebooted voter does not wait for a peer that has lost its disk, because only one disk is faulty at a time.
  Any namesake in the peer's rack counted as proof of that loss.
- **Fix:** only a namesake at the peer's own address does, unless the operator has confirmed the voter's disk.
- **Cost:** in a group of three, a rebooted voter waits for `server confirm` or `server remove` if a peer has both an empty
  disk and a new address.
- **Why it must wait:** in history 1, B's disk is replaced, B starts at a new address, and A reboots. History 2 is the one
  above, with a commit by A and B after the backup. A, C and the empty server have the same state in both. An election
  loses that commit in history 2.
- **Failed attempt:** also ending the namesake's [answer to a search](../group_rebuild/search-waits-for-replaced-disk.md). A rebuild then
  waited two minutes for a long replaced identity, until after the operator's `pool accept-loss` (`identities` seed 4).
  Without the exception for a confirmed disk, a voter at a new address needed `server remove`: 6 of 2,000 `small_groups` seeds had no leader.
- **Not covered:** that answer, and the admission of a possible clone. See [bug-namesake-on-another-host.md](namesake-on-another-host.md).
- **Tests:** `ThreeServers.NamesakeAtANewAddressReplacesAVoterOnlyAfterItsRemoval`,
  `ThreeServers.ConfirmedVotersAtNewAddressesDoNotWaitForAReplacedDisk`, `tests/reproductions/namesake_forks_group.py`.
