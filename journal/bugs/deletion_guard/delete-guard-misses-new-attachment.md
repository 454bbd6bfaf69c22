# The delete guard misses a new attachment

- **Found by:** an independent tester.
- **How it showed:** a volume was deleted without `--force` 0.2 s after its first acknowledged write.
- **Cause:** a connection served requests while the report of its attachment still waited for a silent former manager.
- **Fix:** a connection serves its first request only once that report has arrived, or every attempt has failed.
- **Cost:** one round trip before the first request of an attachment, and up to about 1 s if voters are silent.
- **Rejected:** refreshing the manager's address only shortens the window. Waiting until a manager answers would stop
  reads while the pool has none.
- **Tests:** `DeleteGuard.CoversANewAttachmentWhoseGatewayKnowsOnlyASilentManager`,
  `tests/reproductions/delete_guard_misses_new_attachment.py`.
