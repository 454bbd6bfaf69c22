# A slow fleet was reported as down

**Symptom.** `cluster status` printed "0 up, 600 down" for servers that ran on saturated hosts and answered other commands.

**Cause.** A rack that missed the caller's 600 ms timeout, and a server that missed its rack's probe, counted as down.

**Options.** A longer timeout only moves the threshold, and a listing must return within 2 s. So the counts have the state `unknown`: a server is
down only once a failure detector has declared it so. While any server is unknown, the status does not estimate the headroom.

`server list` still shows such a server as `down`. Its states are a fixed interface, which promises values that are at most 2 s old, and a failure
detector takes longer than that.

**Test.** `FleetClientTest.SilentServersAreUnknownUntilTheGossipDeclaresThemDown`.
