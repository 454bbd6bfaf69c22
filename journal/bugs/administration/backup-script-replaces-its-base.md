# The manual's `backup.sh` destroyed its chain on the eighth night

- **Found by:** a model-run tester.
- **Symptom:** With the example's weekdays, the second `monday` replaced the only full backup by an overlay whose chain
  led back to itself. The script exited 0.
- **Cause:** `mv` replaces its target, and `qemu-img rebase -u` opens no backing file. A failed `sync` or `mv` did not
  stop the script either, because `set -e` ignores the inner commands of an `&&` list.
- **Fix:** The script refuses a name that has a file, and opens the whole chain of `OLD` before it takes the snapshot.
  Each step is a command of its own, and the example uses dates.
- **Test:** `test_documented_backup_restores_every_night`.
