# A namesake hides a server that is down

- **Found by:** an independent tester.
- **How it showed:** `server list` omitted it, and the status called it removed.
- **Cause:** the list dropped every silent server with a newer namesake.
- **Fix:** the namesake must be in its rack or at its address, so searches of the fleet wait for it too. Open: in the
  same rack it still passes for a replaced disk.
- **Tests:** `DuplicateNameWithData.SilentOneIsListedAsDown`, `tests/reproductions/down_server_hidden_by_namesake.py`.
