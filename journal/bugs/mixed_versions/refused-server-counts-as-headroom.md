# A server that the version gate refused counted as running

- **Found by:** a model-run tester. The gate was minutes old.
- **Symptom:** A server of 0.5.0 that joined after the upgrade was listed as up, and as headroom, although no peer
  opened a link to it.
- **Cause:** Only outgoing links checked the version, and gossip accepted the server's record.
- **Fix:** Gossip refuses such a sender too, and logs its name. The server is then not listed, or listed as down if it
  was known.
- **Test:** `Upgrade.GateWaitsForAServerThatIsDownUntilItIsRemovedAndThenRefusesIt`.
- **Remainder:** the same tester showed that a removed server that returns with 0.5.0 never exits. That program logs no refusal
  of a call or datagram, and lists itself as up to a command that joins through it. `server list` now names each server below
  the highest protocol version. The server drains and exits once it is upgraded.
