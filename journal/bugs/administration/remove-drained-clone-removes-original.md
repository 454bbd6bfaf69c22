# Removing a drained clone removes the original

- **Found by:** an independent tester.
- **How it showed:** the original exited, and its one-copy pool was lost.
- **Cause:** a removal names the identity of a disk, and only one of its processes was asked whether it was drained.
- **Fix:** a running server is not removed while its identity also answers at another address, or is referenced under
  another name and address.
- **Tests:** `tests/reproductions/remove_drained_clone_removes_original.py`.
