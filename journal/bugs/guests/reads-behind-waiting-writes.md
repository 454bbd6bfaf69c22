# Writes without a quorum stopped the reads of guests

**Found by** a model-run tester. With one rack of three down, 256 waiting writes of 1 MiB kept another guest of the pool
from reading.

**Cause.** Reads and writes shared a device's memory, and a device without memory took no request.

**Fix.** Write buffers have their own account. A write that does not fit waits without a buffer.

**Cost.** Under memory pressure, about 500 waiting writes of one guest still delay its own reads.

**Test.** `test_guest_migration.py`: `test_waiting_writes_delay_no_read`.
