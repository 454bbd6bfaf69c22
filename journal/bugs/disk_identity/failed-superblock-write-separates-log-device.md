# Failed superblock writes separated a disk from its log device

**Found by** a model-run tester. After two starts whose superblock write failed, and a power loss, the disk refused its own log
device for good.

**Cause.** The second start read the failed write from a cache, and stored its key in the label as the previous one. The label
thereby lost the key of the durable superblock.

**Fix.** A start with a log device first writes the superblock that it has read.

**Cost.** Two more writes per start.

**Test.** `LogDeviceTest.FailedSuperblockWritesThatStayCachedLeaveBothDevicesUsable`.
