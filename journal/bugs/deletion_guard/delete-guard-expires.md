# The delete guard expires while a gateway is cut off (assumption A4)

- **Found by:** the developers.
- **How it shows:** a gateway with a client reaches no server for 30 s, and an unforced deletion of its volume succeeds.

| History | Events | Required answer |
|---|---|---|
| 1 | The gateway's host is destroyed. | The deletion succeeds 30 s later, as documented. |
| 2 | The gateway is cut off from every server, and returns after the deletion. | A refusal |

The servers receive the same messages in both. The same holds for a client that reconnects late, and one that never does. Only a guard
that never expires avoids the loss, and every deletion after the loss of a gateway would then need `--force`. No write is acknowledged
between the expiry and the deletion: a gateway that reaches any member stays guarded.

- **Test:** `DeleteGuard.ClientThatItMissesCannotUseTheDeletedVolumeOrItsSuccessor`.

An independent review accepted the two histories. They rest on the documented expiry, and on no guarantee.
