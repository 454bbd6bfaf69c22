# The device overwrote the firmware's memory

**Found by** a model-run tester. With a queue size of 256 or more, SeaBIOS did not boot.

**Cause.** The device stored `avail_event` although the driver had not negotiated the event index.

**Fix.** Without that feature, the tags of the entries and one bit of the flags end the list of requests in flight.

**Cost.** None.

**Test.** `Virtqueue.NeedsNoEventIndexToSurviveAKill`; `test_guest_migration.py`:
`test_device_writes_nothing_behind_the_used_ring`.
