# Command line, configuration and HTTP

## One table of commands

The parser, the help, the manual page, the completion and the keys of the configuration file all need the same facts.
With CLI11 alone, options are bound to variables and the other three would be written by hand. Version 2.1 also lets a
configuration file override the environment, and its parser is not TOML. So each command is a plain struct
(`cli/command.h`), CLI11 only splits the words, and everything else derives from the table. Every value is parsed before
the command runs, so a usage error changes nothing, and its message names the flag, variable or line.

`40T` is refused rather than read as 40 TiB, as QEMU would. The two readings differ by 10%, and the cure is one letter.

## Measuring a device

Reads alone overrate a disk, and on a sparse file they never reach it. The measurement therefore rewrites a sample with
its own contents. A power loss during such a write could still damage a sector, so it runs only while the store holds no
tenant data, and its result is saved. That also keeps the advertised IOPS from falling below the grants after a restart
on a busy host. The margin of 30% is a guess; it has not been compared with the sustained rate of real disks.

## Tokens derive from the cluster secret

Stored tokens could be revoked one by one, but would make the dashboard depend on the directory, whose failure is when
it is needed. Two derived tokens need no state. The cost: revoking one means changing the secret.

## HTTP has its own thread

Serializing a large fleet takes tens of milliseconds, which on the gateway's event loop would count against every
tenant's p99 at each scrape. This was decided by estimate, not measured.

## The demo stores its disks in memory

With 30 emulated disks on one real disk that other work also used, the demo's 10 ms pool had a write p99 of 12.6 s; on
tmpfs, on the same overloaded host, 39 ms (measured, one run each). The demo shows the scheduler rather than the host's
disk, so it uses `/dev/shm` if that has room.
