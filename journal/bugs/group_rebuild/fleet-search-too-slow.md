# A gateway's search of a large fleet outlasts its requests

- **Found by:** the simulator, in a small fleet, and an estimate for large ones.
- **How it showed:** with 18,000 simulated stub servers and no directory, the first of 200 lookups ended after 21 s, and
  the others about 1.7 s apart. With a third of the servers silent, the first took 50 s.
- **Cause:** each pool had its own search, one after another. A batch waited 1 s for any silent server. Background calls
  open at most 1,000 connections per second.
- **Fix:** concurrent searches share a scan that asks each server for the names of its pools, at a fixed 5,120 per
  second in the foreground. In both cases every lookup now ends within 12 s, of which 4.5 s are the unchanged initial
  delay.
- **Cost:** a searching gateway opens connections five times as fast, until it notices an overload. Above 512 servers, a
  pool is found only through a server with one of its grants.
- **Test:** `FleetSearch`. It runs the real client and RPC layer against stubs, and no tenant I/O.
