# Tests by feature, on one harness

## Problem

Version 0.4.1 had 308 reproduction scripts with 17,000 lines, and 15 support modules with 3,900 more. 249 scripts never ran, so
nobody knew whether they still worked. The 27 of open bugs ran as non-strict expected failures, which could not fail the CI.
Thirteen classes started servers, each with another subset of the faults, and 441 fixed sleeps added up to 2,387 s.

## Options

| Option | Result |
|---|---|
| Run all scripts nightly | Keeps 21,000 lines, most of which repeat a simulated test in minutes instead of milliseconds. |
| Delete each script whose bug entry names a test | Wrong for some. The entry on slow links covers four scripts, and its tests check the bugs of two. |
| Compare each script with the body of its test; port the rest | Chosen. [The list](deleted-reproduction-scripts.md) has each script's test. |

## Decision

`harness.fleet.Fleet` starts each process by itself, on this machine or on a simulated host. The scenario runner, the histories
and the size benchmark use it too. `LocalCluster` remains, because it tests `fedpool cluster up`. The comparison benchmark keeps its
own 40 lines, so that its published figures keep their method.

- **A simulated host is a network namespace and a few bind mounts,** set up anew for each process.
- **A power loss deletes the host's link before it kills the processes.** SIGKILL alone sends resets, which hide every bug that
  needs a silent peer.
- **An expected failure wraps only its last step.** The mark `xfail` also accepts a broken set-up.
- **Sleeps remain only where they are the fault,** or where a read would take the shards from the gateway under test.
- **A race that a script repeated up to 30 times** runs a few rounds in `make test`, and all of them in `make test-slow`.

## What was given up

- The second history recorder (1,535 lines with its checker) also scanned disks for copies, and judged status reports and leaked
  grants on real processes. Only the simulator checks those now.
- The scripts' `CONTROL=1` runs. The ported tests were not run against the commits before their fixes.
