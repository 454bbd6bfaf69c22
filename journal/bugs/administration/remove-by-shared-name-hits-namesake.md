# `server remove NAME` removes a restarting namesake

- **Found by:** an independent tester.
- **How it showed:** the command did not ask for the ID, although both hosts held data.
- **Cause:** any running server with the name counted as the successor of the silent one.
- **Fix:** only one with the same rack or address does, as in the listing.
- **Tests:** `tests/reproductions/remove_by_shared_name_hits_namesake.py`.
