# A rotation strands a gateway thread on the old secret

- **Found by:** an independent tester.
- **How it showed:** with steps 1 and 2 under a second apart, a gateway thread refused every later secret file.
  `test_secret_rotation_fails_no_request` hung at random.
- **Cause:** each thread polls the file on its own phase, and `replace_keys` accepted only the very next step.
- **Fix:** the check is gone: a process uses what its file says, as it would after a restart. Only a change between a
  secret and a gateway credential is refused. A server also publishes the fingerprints for which it last reviewed its
  links, so step 3 cannot see new keys beside an outdated list of peers. Cost: an unrelated secret in the file now
  disconnects a running process, until the right file is back.
- **Tried and rejected:** accepting any file that shares a key covers one missed step, but not three. A line in the last
  file that names the retired secret would become part of the secret for 0.4.0.
- **Tests:** `test_paused_processes_load_the_secret_after_missing_every_step`,
  `tests/reproductions/rotation_strands_gateway_thread.py`.
