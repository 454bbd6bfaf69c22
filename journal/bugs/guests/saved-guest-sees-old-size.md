# A saved guest kept the old size of its volume

- **Found by:** a model-run tester.
- **Symptom:** The volume grew while its guest was saved to a file. The restored guest saw the old size until it rebooted.
- **Cause:** The new QEMU reads the new capacity before it loads the guest. Version 7.2 sends a config interrupt only if a later
  reply differs from its own value, so the guest never got one.
- **Fix:** After each migration or restore, the gateway sends two config changes at once. It answers the first read with one further
  sector, and the second with the real size.
- **Rejected:** Doing so only after a resize needs the guest's old size, and the rings have no bits left for it. A smaller first
  value could fail a request near the end of the disk.
- **Cost:** A migrated guest gets two config interrupts. If it reads its config between QEMU's two reads, it sees 512 bytes
  too many until the second.
- **Test:** `test_saved_guest_sees_a_resize`.
