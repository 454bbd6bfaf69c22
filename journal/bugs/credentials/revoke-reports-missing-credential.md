# `credential revoke` revoked a key and reported that it did not exist

- **Found by:** an independent tester.
- **How it showed:** exit code 1 when the manager restarted during the command.
- **Cause:** the next manager did not find the credential when the call was repeated.
- **Fix:** that answer counts as success if the listing before the call had the label.
- **Tests:** `RepeatedRevocation`, `tests/reproductions/revoke_reports_missing_credential.py`.
