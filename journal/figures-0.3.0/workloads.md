# Other workloads

All figures are measured on real processes, on the machine of [benchmarks.md](benchmarks.md#method), on tmpfs unless a row
says otherwise. Cells are the median (minimum-maximum) of three runs, with fio jobs of 1 or 2 s. A cell without a range is one run.

```
PYTHONPATH=tools /usr/bin/python3 bench/wide_workloads.py build/release/fedpool
```

## Large requests on one volume

One gateway thread orders a volume's I/O, however many connections it has. While large requests saturate that thread,
[I/O threads](../../docs/cli.md) send, receive and encrypt for it. They take 60 to 80% more gateway CPU time per byte, and other volumes
of that thread wait behind the longer queues. They do not start while three or more threads are equally busy.

| Workload | Default | `--io-threads 0` |
|---|---|---|
| Random 64 KiB writes at depth 16, MiB/s | 881 (829-988) | 674 (653-716) |
| The same, reads | 1,274 (1,121-1,298) | 1,495 (1,127-1,502) |
| Sequential 1 MiB writes at depth 8, MiB/s | 1,300 (1,168-1,396) | 797 (660-927) |
| The same, reads | 2,023 (2,010-2,175) | 2,079 (1,756-2,524) |
| Sequential 32 MiB writes at depth 2, MiB/s | 1,090 (1,020-1,090) | 640 (540-640) |
| The same, reads | 2,270 (1,920-2,270) | 1,660 (1,340-1,790) |
| Import of 1 GiB of data and a 1 GiB hole with `nbdcopy`, s | 0.77 (0.77-0.82) | 1.52 (1.47-1.67) |
| The same with `qemu-img convert`, which sends one write at a time | 2.0 (1.9-2.2) | 2.1 (2.0-2.3) |
| Export with `nbdcopy`, s | 0.77 (0.77-1.32) | 0.97 (0.77-1.42) |
| The same with `qemu-img convert` | 0.77 (0.72-0.77) | 0.67 (0.67-0.82) |

## Sparse and fragmented volumes

Rows marked * are of version 0.2.0 or earlier.

| Workload | Result |
|---|---|
| 40 TB volume on 12 servers: attach and first read | 8 ms |
| The same, block status of the whole, nearly empty volume | 4.5 s |
| The same, trim of 1 TiB in 1 GiB requests | 0.49 s |
| Import of a 256 GiB hole: `qemu-img convert`, `nbdcopy` | 2.5 s, 2.9 s |
| Export of 2 GiB with 1,000 scattered blocks * | 1.4 s (1.3-1.4), 0.22 s (0.22-0.22) |
| The same with 40,000 blocks * | 3.9 s (3.7-4.1), 1.9 s (1.8-2.0) |
| Four volumes on disk, 1 MiB reads after sequential writes | 2,694 MiB/s; about 75% of the disk (target 85%, **missed**) |
| The same directly after random 4 KiB writes to a fifth of the blocks | 1,156 MiB/s |

A new volume reads as zeros, so an import into it can skip the holes: use `qemu-img convert -n --target-is-zero` or
`nbdcopy --destination-is-zero`.

## Small requests

| Workload | Result |
|---|---|
| Four volumes, random writes: aligned 4 KiB, 512 bytes, unaligned 4 KiB | 168 (161-191), 117 (116-119), 77 (77-80) kIOPS |
| Four volumes, sequential 512-byte writes | 54 kIOPS (52-55) |
| One volume, 4 KiB writes at depth 32: random, sequential | 42 (38-49), 45 (44-52) kIOPS |
| The same, random: with a flush every 8 writes, on 4 connections | 33 (33-39), 68 (66-72) kIOPS |
| One volume, 4 KiB appends at QD1, each flushed | 5.6 kIOPS (5.5-6.5) |
| Mix on 200 volumes of one gateway, each at QD1 * | 136 kIOPS (130-136), p99 3.3 ms |
| Mix from two clients on one volume, through one gateway * | 61 kIOPS (55-66), p99 2.0 ms |
| The same through two gateways * | 44 kIOPS (40-45), p99 4.7 ms |

## Repair and memory

| Workload | Result |
|---|---|
| Drain of 2 GiB between idle servers | 1.15 s (0.90-1.20), about 67% of one TCP connection (target 85%, **missed**) |
| The same with `--medium disk` * | 1.6 s, about 80% of the rate at which the disk can read and write it (**missed**) |
| Memory of all processes with 0.5 GiB and 5 GiB of tenant data in 4 KiB extents * | 33 MiB, 144 MiB |

The percentages of the disk and of TCP on this page use rooflines from other runs.
