# A link with a lost ping failed all calls for good

- **Found by:** seed 910028273, as "unreadable with a majority", with two servers that drop large packets.
- **How it showed:** the gateway sent no fence to a reachable replica for 25 s, and did not close the link either.
- **Cause:** a ping was stuck behind a large frame, and a frame from the server arrived afterwards. The link then expected no answer
  and counted as idle, so it never timed out. But calls wait for an overdue ping before they send anything.
- **Fix:** a link with an unanswered ping is not idle.
- **Test:** `EndpointTest.ClosesALinkWhosePingIsLostBeforeItsLastResponse`.
