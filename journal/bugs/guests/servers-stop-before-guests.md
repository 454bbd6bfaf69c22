# A host's servers stopped before its guests

**Found by** a model-run tester. At a shutdown, the guests' last writes found no quorum.

**Cause.** The server's unit had no order relative to the guests.

**Fix.** A server that has started activates `fedpool-server-ready@.target`, which is ordered after it and before the
gateway and the guests. A direct order would let a dead disk block the guests' start.

**Cost.** One more unit per disk. The order was not tried with a running systemd.

**Test.** `test_package.py`: `test_guests_stop_before_a_server`.
