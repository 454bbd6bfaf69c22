# The status advised a recovery although the voters ran at new addresses

- **Found by:** a model-run tester, on real processes.
- **Symptom:** Two of three servers rebooted at new addresses. `pool show` said that no voter answers, and advised `cluster recover`.
  `server confirm` ended the outage.
- **Cause:** The command called the voters only at the addresses in the directory, which had no quorum to change them.
- **Fix:** If no voter answers, it looks their addresses up in gossip, and asks those that have moved.
- **Cost:** One lookup for each pool without a responsive voter, within the 6 s that the command already gave such pools.
- **Test:** `ThreeServers.StatusAdvisesAConfirmationOfVotersAtNewAddresses`.
