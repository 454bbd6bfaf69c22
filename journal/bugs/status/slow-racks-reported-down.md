# A slow fleet was reported as down

**Symptom.** `cluster status` printed "0 up, 600 down" for servers that ran on saturated hosts and answered other commands.

**Cause.** A rack that missed the caller's 600 ms timeout, and a server that missed its rack's probe, counted as down.

**Options.** A longer timeout only moves the threshold, and a listing must return within 2 s. So the counts have the state `unknown`: a server is
down only once a failure detector has declared it so. A shortfall of the headroom is unknown while a server is.

The first fix changed only the counts, so `server list` called a server `down` that `cluster status` counted as `unknown`, and only the text of the
status called the headroom unknown. Now a silent rack's records get their liveness first, and every count and state name derives from them.

**Cost.** A killed server is `unknown` for some seconds before it is `down`. It is never listed as `up`. Treating a refused connection as proof
would shorten that, but needs a connection to each silent server, and a firewall can refuse too.

**Tests.** `FleetClientTest.SilentServersAreUnknownUntilTheGossipDeclaresThemDown`, `RackThatOnlyTheCallerCannotReachIsUnknownExceptForItsDeadServer`.
