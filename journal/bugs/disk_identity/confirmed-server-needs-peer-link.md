# A confirmed server needed a link to a peer

- **Found by:** an independent tester, in the fix for [a resumed disk copy](disk-copy-at-same-address.md).
- **How it showed:** the gateway reached a confirmed replica and a second one, but these did not reach each other. Reads failed.
- **Cause:** a member resumed only after a majority had recorded that over its own links.
- **Fix:** a confirmed member tries, and then resumes anyway. Its refusal of a fence carries the record, which the gateway passes on.
- **Cost:** about 4 s more until it serves in such a partition.
- **Left:** a member that restarts in a new rack without a manager still needs those links, or `server confirm`. Its own record
  could otherwise hide that of a copy.
- **Tests:** `ThreeServers.ConfirmedReplicaServesWithoutALinkToAPeer`, `tests/reproductions/confirmed_server_needs_peer_link.py`.
