# A server overwrote a log device that had been reused

**Found by** a model-run tester. After `mkswap` or a new partition table on the log device of a stopped server, the server started
and overwrote both.

**Cause.** Either format leaves the second copy of the label intact, and only a device without a label was searched for signatures.

**Fix.** Every start searches the blocks of the labels. A test for a damaged copy would miss a partitioning tool that keeps the
boot code, and with it the label. Later blocks do not count, because in format 5 they hold plain tenant data.

**Cost.** One probe per start.

**Test.** `test_server_refuses_its_log_device_under_a_new_format`.
