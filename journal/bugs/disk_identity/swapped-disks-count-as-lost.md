# Disks that swapped their device paths counted as lost

**Found by** a model-run tester. After such a reboot, pools repaired both intact disks at once.

**Cause.** Another identity under a server's name and host was taken as proof that its disk was gone. Searches, Raft recoveries and
merges relied on the same inference, and a former member lost its grant, and so its data, to any namesake.

**Fix.** A disk records whether it has ever run under another name. Such a disk replaces no other, in `has_replaced_disk` and in the
heartbeats. The flag is permanent, because a swap back would otherwise make each disk the successor of the other. A namesake no
longer releases a former member.

A second tester found two gaps. The server list hid a failed disk whose name a renamed one had taken. A disk of release 0.5.0 has no
stored name, so a changed address now stands for a changed name at its first start.

**Cost.** If a renamed disk takes the name of a failed one, the repair waits for the grace period, and a search for `server remove`.

**Left.** An added empty disk that shifts the paths still passes for a replacement, until the shifted disk runs. Its peers cannot
tell that from a real replacement.

**Test.** `SwappedDisks`.
