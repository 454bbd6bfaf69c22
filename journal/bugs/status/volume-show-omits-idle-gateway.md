# `volume show` omits an idle gateway

- **Found by:** an independent tester.
- **How it showed:** for up to 4 s after a change of the manager, the list had only the busy gateway.
- **Cause:** the client treated an incomplete list as complete once it had one entry.
- **Fix:** an incomplete list is unknown.
- **Cost and limits:** the attachments are `null` for 7 s after an election.
- **Tests:** `DeleteGuard.NewManagerListsAllAttachmentsOrNone`, `tests/reproductions/volume_show_omits_idle_gateway.py`.
