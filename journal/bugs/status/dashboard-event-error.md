# Unreadable events dim the whole dashboard

- **Found by:** an independent tester.
- **How it showed:** selecting a pool without a live voter gave "Cannot update" for the page.
- **Cause:** all requests shared the error banner.
- **Fix:** the error is a note in the event card.
- **Tests:** `test_unreadable_events_affect_only_their_card`.
