# A paused guest cannot migrate with its claim while a server runs 0.5.0 (open)

- **Found by:** a model-run tester, with QEMU, in the [fix for running guests](migration-before-version-gate.md). 0.5.0 has it too.
- **Symptom:** If the source's QEMU stays for 10 s after the first write on the destination, the guest gets I/O errors until it reboots.
- **Cause:** QEMU tells the source's gateway nothing about the migration of a paused guest, so that gateway does not yield. The
  destination can take the claim only once the version gate is open.
- **Options:** These were compared on paper; none was built.

  | Option | Why not |
  |---|---|
  | Yield at every stop | Any other client could then write the volume of a paused guest. |
  | Let the destination wait without a limit | If the source resumes, writes and exits, the destination continues with outdated caches. |
  | Commit the guest's activity before the gate opens | A manager of 0.5.0 keeps the unknown field when the guest resumes, so a running holder could lose its claim. |
  | Keep the activity in the manager's memory | Safe, but it helps only while that manager is upgraded, and the operator cannot choose that. |

- **Workaround:** End the source's QEMU first, as libvirt does, or migrate the guest while it runs.
- **Test:** `test_guest_migrates_with_its_claim_among_servers_of_the_previous_release`. `[paused]` is an expected failure, and
  `[exited]` is the workaround.
