# One pool could take a gateway's descriptors, address space or key threads

- **Found by:** a model-run tester (descriptors), and the search for the same mistake.
- **Symptom:** 2,000 idle connections to one pool's socket left other pools and HTTP without an answer, at a limit of 2,048
  descriptors. By the code, a pool's guests could do the same with 768 eventfds per connection, and could map the whole
  address space through 64 sockets. 256 hung calls of one pool's keys left no thread for another pool's attachment.
- **Cause:** Only TLS connections were counted per pool. The other limits were per socket or per thread.
- **Fix:** `PoolQuota` charges each of the three to its pool, which may hold as much as stays free. An NBD connection is
  charged as soon as its pool is known, and keeps the charge when it changes threads. A connection that gets no charge
  counts among the 256 unauthenticated ones until it closes.
- **Rejected:** The fixed limit of 256 TLS connections would refuse a host with 300 volumes of one pool.
- **Cost:** A lock per connection. One pool alone gets 3/8 of the descriptor limit, and 128 instead of 256 key calls per thread.
- **Remains:** Unparsed input, up to 512 KiB and one receive per connection, is outside `--memory-limit`. Only the number of
  connections bounds it, which is why the host's memory limits the descriptors too.
- **Test:** `PoolQuota`, `TlsTest.AllConnectionsOfAPoolShareItsDescriptors`, the tests `*_to_the_others` of
  `test_shared_gateway_limits.py`, and `test_pool_with_hung_key_programs_leaves_threads_to_the_others`.
