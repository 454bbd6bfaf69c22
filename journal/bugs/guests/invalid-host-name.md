# A host name of 64 characters failed each exclusive write

**Found by** a model-run tester. The gateway started normally, and writes failed after 25 s.

**Cause.** The default of `--name` was not validated, and the gateway retried the manager's refusal.

**Fix.** The gateway does not start with an invalid name.

**Cost.** Such a host needs `--name`.

**Test.** `test_guest_migration.py`: `test_gateway_refuses_an_invalid_host_name`.
