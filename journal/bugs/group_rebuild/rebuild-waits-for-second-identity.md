# A rebuild waits for a server that was removed by name (open)

- **Found by:** the simulator (`small_groups` seed 510001179 at 096cc9b).
- **How it showed:** a server's disk was erased. A millisecond after the repair, it and a second of three servers were destroyed. Both
  removals succeeded, but the rebuilt group kept reporting "restart or remove server-2".
- **Cause:** `server remove` covered one of that server's two identities, and the collection of the layout waits for the other. Probably
  that is the erased one: the stored roster still names it, and the command reads no roster. This is not confirmed.
- **Test:** none. Directed tests of that sequence recovered, with and without a power loss, and with delays of up to 3 s.
