# A server with closed standard streams logged into its data file

- **Found by:** a model-run tester.
- **Symptom:** On ext4 with `data=journal` and on btrfs, log lines overwrote acknowledged blocks.
- **Cause:** The data file got descriptor 2.
- **Fix:** `main` opens `/dev/null` for each closed standard descriptor. It does so read-only, so a command still fails
  if it cannot print its result.
- **Test:** `test_no_file_takes_the_descriptor_of_a_closed_standard_stream`.
