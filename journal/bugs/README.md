# Bugs by mechanism

Each entry gives one bug's finder, symptom, cause, fix and test, as of the time of its fix. It may name code and scripts that
have since been deleted; the git history has them. The [README](../../README.md#known-issues) lists the open bugs.

| Directory | Mechanism | Entries in 0.4.1 |
|---|---|---|
| [administration](administration) | The command line and the HTTP API | 46 |
| [group_rebuild](group_rebuild) | Rebuilding a group, server removal, stale layouts | 44 |
| [status](status) | Status, SLO evidence, the dashboard | 38 |
| [disk_identity](disk_identity) | Reboots, old disks, clones | 37 |
| [placement](placement) | Placement, moves, voters | 33 |
| [failed_writes](failed_writes) | Failed writes and takeovers | 30 |
| [closed_connections](closed_connections) | Writes of closed NBD connections, TLS probes | 26 |
| [overload](overload) | Overload and pacing | 22 |
| [mixed_versions](mixed_versions) | Programs of different releases in one cluster | 20 |
| [corruption](corruption) | Corruption and the store | 20 |
| [deletion_guard](deletion_guard) | Refusing to delete an attached volume | 16 |
| [space_accounting](space_accounting) | Data, index and metadata space | 16 |
| [credentials](credentials) | Credentials and revocation | 14 |
| [test_checkers](test_checkers) | Faults of the checkers | 4 |
