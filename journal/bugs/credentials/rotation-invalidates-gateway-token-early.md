# A rotation ended a gateway's HTTP tokens one step early

- **Found by:** an independent tester.
- **How it showed:** once the new gateway credential was installed after step 2, scrapes with the previous token got
  401.
- **Cause:** the tokens derive from the credential, and a credential file has one key.
- **Fix:** the gateway keeps the replaced credential's tokens valid while the servers report the same two secrets. A
  credential of another name or generation ends them at once.
- **Rejected:** both keys in the file, which step 3 does not change, so the old token would never end. The key is kept
  in memory only: a gateway that restarts with its new credential accepts only the new tokens.
- **Tests:** `test_token_of_a_replaced_credential_is_valid_until_the_rotation_ends`,
  `tests/reproductions/rotation_invalidates_gateway_token_early.py`.
