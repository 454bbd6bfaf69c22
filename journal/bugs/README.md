# Bugs by mechanism

Each entry gives one bug's finder, symptom, cause, fix and test, as of the time of its fix. It may name code and scripts that
have since been deleted; the git history has them. The [README](../../README.md#known-issues) lists the open bugs.

| Directory | Mechanism |
|---|---|
| [administration](administration) | The command line and the HTTP API |
| [group_rebuild](group_rebuild) | Rebuilding a group, server removal, stale layouts |
| [status](status) | Status, SLO evidence, the dashboard |
| [disk_identity](disk_identity) | Reboots, old disks, clones |
| [placement](placement) | Placement, moves, voters |
| [failed_writes](failed_writes) | Failed writes and takeovers |
| [closed_connections](closed_connections) | Writes of closed NBD connections, TLS probes |
| [overload](overload) | Overload and pacing |
| [mixed_versions](mixed_versions) | Programs of different releases in one cluster |
| [corruption](corruption) | Corruption and the store |
| [deletion_guard](deletion_guard) | Refusing to delete an attached volume |
| [space_accounting](space_accounting) | Data, index and metadata space |
| [credentials](credentials) | Credentials and revocation |
| [guests](guests) | Guests, migrations and their claims |
| [repeated_writes](repeated_writes) | Writes that take effect twice or late |
| [keys](keys) | The creation and destruction of encryption keys |
| [test_checkers](test_checkers) | Faults of the checkers |
