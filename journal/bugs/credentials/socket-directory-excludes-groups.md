# No group could enter a socket directory that the gateway had created

- **Found by:** a model-run tester.
- **Symptom:** Under the packaged unit, members of `--nbd-socket-group` got "Permission denied".
- **Cause:** The directory had the mode of the unit's umask, 0700.
- **Fix:** With one of the group flags, a directory that the gateway creates gets mode 0711.
- **Test:** `test_groups_can_enter_a_new_socket_directory`.
