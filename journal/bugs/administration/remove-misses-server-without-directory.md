# `server remove` misses a server that only a pool knows

- **Found by:** the simulator, which then repeated the command instead.
- **How it showed:** "server does not exist", while a pool waited for that removal.
- **Cause:** gossip had forgotten the server, and the command took the pools from a directory without a leader.
- **Fix:** unless the directory's answer is current and complete, the command also asks the live servers for their pools.
- **Cost:** one call per live server in that case.
- **Test:** `RemovalAfterLostDirectory.FindsAServerThatOnlyAPoolKnows`.
