# Without a directory, `pool show` gave an incomplete remedy and a target of 0

- **Found by:** an independent tester.
- **How it showed:** the status promised that a member would restore the pool, which needed `cluster init` first.
- **Cause:** the message ignored the directory, and the lookup without one dropped the target.
- **Fix:** the message and the manual name the command, and the lookup keeps the target.
- **Tests:** `LostDirectoryAndVoters`,
  `tests/reproductions/pool_show_misleads_without_directory.py`.
