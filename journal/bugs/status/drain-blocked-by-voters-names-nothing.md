# A drain that lacked a third voter named no cause

**Found by** an independent tester. In a cluster of three servers, `server drain --wait` waited for good with nothing left to move.

**Cause.** A group keeps three voters, and only grants had a reason for being blocked.

**Fix.** The drain status names the shortfall if fewer than three servers are up and not draining. The command, the HTTP API and
the dashboard show it.

**Cost.** One field.

**Test.** `ThreeServers.DrainNamesTheShortfallOfVoters`.
