# A failed, interrupted or cancelled maintenance leaves its window

- **Found by:** an independent tester, by reading the code.
- **How it showed:** in simulation, a window of an hour remained after a command had failed at one rack or was
  interrupted, and returned after its cancellation when a paused server resumed.
- **Cause:** the command set the whole window before its admission, and undid it only after a refusal. Each server dated
  a request by its arrival.
- **Fix:** the command reads the windows and the cluster time from every rack, and dates its requests itself. It sets a
  window of 30 s, checks it, and then extends it. After any failure it restores the previous windows. A second check
  after the extension keeps the admission independent of the 30 s.
- **Cost:** three rounds of calls instead of one, two of them in the audit log. Servers of 0.4.0 still date a request by
  its arrival.
- **Tests:** `MaintenanceWindow.IsUnchangedByACommandThatFailsAtOneRack`,
  `.OfAnInterruptedCommandExpiresWithoutAdmission`, `.StaysCancelledWhenAPausedServerResumes`.
