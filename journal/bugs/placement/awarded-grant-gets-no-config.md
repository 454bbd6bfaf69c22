# A grant that is awarded again gets no config, and its move never ends

- **Found by:** the simulator, in 1 of 400,000 seeds. The seed stopped failing without a fix.
- **How it showed:** a destination returned with a disk from before its grant, and never synchronized.
- **Cause:** the manager sends each config once per incarnation, and a server ignores that of a grant which it lacks.
  Normally a readmission follows the new award. A change of the move names the new incarnation earlier, and then no
  further config follows.
- **Fix:** the manager sends a member's configs again when it reports a grant that was awarded again.
- **Cost:** none in other cases.
- **Test:** `ServerRestart.GrantThatIsAwardedAgainGetsItsConfig`. It builds that state directly; the path to it through
  a changed move is from reading.
