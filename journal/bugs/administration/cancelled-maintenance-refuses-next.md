# A cancelled maintenance window refused the next one

- **Found by:** an independent tester.
- **How it showed:** a window was started by server name and cancelled by rack. The next rack was refused, although its
  dry run passed.
- **Cause:** [the check for concurrent commands](concurrent-maintenance-both-admitted.md) counted every open window,
  also one that a later window had superseded.
- **Fix:** servers return all windows, and the command evaluates them as a server does.
- **Tests:** `MaintenanceWindow.OfAServerEndsWithTheCancellationOfItsRack`,
  `tests/reproductions/cancelled_maintenance_refuses_next.py`.
