# A pool's token learned the names in other pools

- **Found by:** a model-run tester.
- **Symptom:** The refusal to delete a snapshot named its clones in other pools, and a clone showed the pool of its
  source. Reading the code showed that NBD tenants also got the key program's path and standard error.
- **Cause:** The HTTP API and the NBD handshake passed every message on unchanged.
- **Fix:** An error can carry a second text for tenants (`base/tenant_message.h`), which both interfaces use for a
  caller that is bound to one pool. A client with a pool's scope removes foreign source names from each layout that it
  reads. Removing everything of the form `NAME/NAME` from the messages would also have hit units and paths.
- **Cost:** A pool's token gets no `source` for a clone from another pool.
- **Test:** `test_token_of_a_pool_sees_no_name_in_another_pool`,
  `test_socket_of_a_pool_does_not_show_the_errors_of_the_key_program`.
