# An absent voting standby makes possible clones wait (open)

- **Found by:** default seed 4, at c0cb32dd. It was not shown on real processes.
- **Symptom:** Three of four replicas have rebooted at new addresses. The fourth and the voting standby are unreachable. Reads fail,
  and the status names `server confirm`.
- **Cause:** The original of any of the three and the two absent members are three of the five voters, so they could serve reads.
  They are only half of the replicas, so [the proof](../../../docs/internals/proofs.md#a-server-on-another-host-may-be-a-clone)
  does not require the wait.
- **Attempts:** None. Admitting the server is unsafe while standbys vote. The checker is not widened.
- **Test:** The seed is an expected failure of `seeded_simulation`. Another change may redraw it, and then the entry must go.
