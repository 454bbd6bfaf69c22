# Rebooted replicas do not resume during a move (impossible)

- **Found by:** the simulator (seed 511 at 76353f5).
- **How it showed:** all three replicas rebooted during a move whose destination D and standby S were absent, and no manager
  was elected. Reads failed.
- **Cause:** we suspected the witness quorum. But the move was promoted, and all next replicas had synchronized. The remaining
  replica B, D and S were three of five voters, and B and D were two of the three next replicas.
- **Proof:** in one history, nothing else happens. In the other, B, D and S end the move while the others are down, move the shard on, and
  acknowledge a write. Then B reboots with its earlier disk. The running servers have the same disks in both. If those
  servers span too few racks, the second history includes `pool set --copies`.
- **The checker** applies this proof only to the present replicas, so it rejects such a seed. It is unchanged.
- **Test:** `Resumption.RebootedReplicasOfAPromotedMoveServeAfterAConfirmation`.

## Other seeds at that commit

| Seed | Cause | Outcome |
|---|---|---|
| 410000159 | The rebooted server and two absent ones were three of the five voters of an uncommitted change. | The same proof. The checker uses the union of both voter lists. |
| `absent_racks` 510001405 | The same after a completed change to five voters | The same proof. The checker used an earlier list of six. |
| `small_groups` 520006053 | During a change of three voters, one had rebooted, and one had an empty disk at a new address. | The documented wait for `server confirm`. Judging by the union, the simulated operator never ran it. |
| 410044771, and 5 of 8,000 in `small_groups` | A replica rebooted at a new address, and another was absent. | Proven in recovery.md: it may be a clone. |
| `small_groups` 510001110 at 096cc9b | The same | The same |
| 410047323 | [An address was saved too late](new-address-saved-late.md). | Narrowed |
| `two_copies` 420000329 | [A silent standby lost its vote](../placement/silent-standby-loses-vote.md). | Fixed |
| 410041710 | [A corrupt block prevents a recovery](../corruption/corrupt-block-prevents-recovery.md). | Open |
| `small_groups` 520005619 | [A config was stored too late](config-stored-late.md). | Narrowed |
| `small_groups` 510000842 | Two of a group's three voters were one server: its erased disk, and its next one, which was rolled back. | Two disk faults in one group |

`Resumption.KnownIssue*` show the causes of 511, 410000159 and 410044771.

Groups without a leader after reboots in a change of six voters (KC4) did not recur in 10,000 `absent_racks` seeds, or in
`VoterChange.PowerLossAtAnyStepLeavesAnElectableManager`.
