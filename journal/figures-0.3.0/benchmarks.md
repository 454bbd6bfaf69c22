# Benchmarks

All figures are measured on real processes.

```
make bench    # about 20 minutes; 28 GiB on /var/tmp, then on /dev/shm; exits with an error if a target is missed
```

Several targets are missed today; they are marked below.

## Method

One virtual machine runs everything: 32 AMD EPYC vCPUs, Debian 12, one virtio disk, and loopback TCP. Each system has
6 servers on zeroed 2 GiB files, 3 copies, durable writes, and four filled 512 MiB volumes. Nothing is pinned or
encrypts. fedpool has its defaults: checksums, 4 gateway threads, servers that poll under dense load, and a gateway and
servers that poll at queue depth 1. The peers do not poll; [Polling](#polling) has the figures without it. Ceph is Debian's 16.2 with the settings in
`bench/ceph_cluster.sh`; the data fits in its cache.

fio accesses one volume at queue depth 1 (QD1), or all four at depth 32 with 4 KiB random requests, or at depth 8 with
1 MiB sequential requests. The mix is 70% reads with Zipf 0.99. The systems take turns, three times. Cells are the median
(minimum-maximum) of short runs (`BENCH_FLAGS="--duration 2"`). IOPS per core counts every process: servers, gateway, and fio
with its client library.

`bench/compare_peers.py --help` lists the options for adding builds, flags and peers.

## Against Ceph

Measured at commit 8de23ae.

| tmpfs | fedpool | Ceph | Factor | Target |
|---|---|---|---|---|
| Write, kIOPS | 192 (190-200) | 15.1 (13.3-16.0) | 12.7 | 5 |
| Read, kIOPS | 301 (276-304) | 73 (72-76) | 4.1 | 5, **missed** |
| Mix, kIOPS | 252 (205-258) | 32 (30-33) | 7.9 | 5 |
| Write, IOPS per core | 16,100 (15,300-16,600) | 590 | 27.2 | 15 |
| Read, IOPS per core | 23,000 (21,500-23,300) | 3,360 | 6.9 | 15, **missed** |
| Mix, IOPS per core | 19,800 (16,800-20,300) | 1,300 | 15.2; worst run 13.0 | 15 |
| Write, read and mix, p99 ms | 1.7, 1.3, 1.5 | 21.1, 4.2, 18.2 | | no worse |
| Write QD1, mean µs | 112 (108-117) | 1,440 (1,424-1,560) | 12.8 | 5; only with polling |
| Write QD1, p99 µs | 237 (234-245) | 2,056 (2,007-2,114) | 8.7 | 5; only with polling |
| Read QD1, mean µs | 104 (102-107) | 371 (369-400) | 3.6 | 1 |
| Sequential write, MiB/s | 2,346 (2,251-2,431) | 1,360 (1,026-1,456) | 1.7 | |
| Sequential read, MiB/s | 4,449 (4,324-4,548) | 4,646 (4,211-5,110) | 1.0 | |

fio's NBD client limits the reads. In the same run, nbdkit's null plugin, which stores nothing, had 371 kIOPS (a factor of 5.1)
and 49,400 reads per core (14.7).

| Disk | fedpool | Ceph | Factor | Target |
|---|---|---|---|---|
| Write, kIOPS | 67 (66-68) | 10.1 (9.8-12.2) | 6.6 | 5 |
| Read, kIOPS | 109 (104-110) | 65 (65-67) | 1.7; 70% of the device | 5 or 85%, **missed** |
| Mix, kIOPS | 79 (69-91) | 23 (17-23) | 3.5; 111% of the device | 5 or 85% |
| Write, IOPS per core | 9,500 (9,460-9,810) | 510 | 18.7 | 15 |
| Read, IOPS per core | 13,100 (12,900-13,600) | 3,120 | 4.2 | 15, **missed** |
| Mix, IOPS per core | 9,420 (8,690-10,300) | 1,110 | 8.5 | 15, **missed** |
| Write, read and mix, p99 ms | 5.3, 2.3, 9.4 | 25.6, 5.1, 32.9 | | no worse |
| Write QD1, mean µs | 471 (431-537) | 2,839 (2,531-2,996) | 6.0 | 5; only with polling |
| Write QD1, p99 µs | 954 (905-1,253) | 4,555 (3,916-4,555) | 4.8 | 5, **missed** |
| Read QD1, mean µs | 192 (180-195) | 514 (489-563) | 2.7 | 1 |
| Sequential write, MiB/s | 938 (820-960) | 506 (199-690) | 1.9 | |
| Sequential read, MiB/s | 2,207 (1,938-2,663) | 1,796 (1,771-2,248) | 1.2 | |

## Against the roofline

The same run measures three limits with the same jobs: the device (six files), the NBD hop (nbdkit's null plugin on a Unix
socket) and the TCP hop (the same over six TCP connections). The latency roofline is their sum. The throughput roofline is
the lowest of them, with the device and TCP divided by 3 for writes.

| Job | Device | NBD hop | TCP hop | fedpool | Result | Target |
|---|---|---|---|---|---|---|
| Read QD1, tmpfs, µs | 1 | 77 | 116 | 104 | 0.53x | 1.3x |
| Read QD1, disk, µs | 70 | 78 | 114 | 192 | 0.73x | 1.3x |
| Sequential write, tmpfs, MiB/s | 34,932 | 10,963 | 15,219 | 2,346 | 46% | 85%, **missed** |
| Sequential read, tmpfs, MiB/s | 13,755 | 11,192 | 16,911 | 4,449 | 40% | 85%, **missed** |
| Sequential write, disk, MiB/s | 1,506 (758-3,704) | 10,147 | 13,735 | 938 | 76% of the device's best run | 85%, **missed** |
| Sequential read, disk, MiB/s | 3,562 | 9,945 | 14,499 | 2,207 | 62% | 85%, **missed** |

The null server does not poll, so fedpool can be faster than that sum. The disk's median write rate is below what fedpool wrote to it,
so that row uses the best run; `make bench` uses the median, and prints it as met.

## Encryption, Unix links and earlier versions

From the same machine on tmpfs, in runs of 1 s. Links between hosts are always encrypted, so the second column is the one for a real
cluster. `baseline` is the tag of the first complete version.

| Job | Default | `--encrypt-local-links` | 0.2.0 | `baseline` |
|---|---|---|---|---|
| Write, kIOPS | 192 (174-198) | 129 (123-137) | 192 (179-200) | 168 (164-175) |
| Read, kIOPS | 290 (251-324) | 216 (195-218) | 312 (272-319) | 235 (227-242) |
| Mix, kIOPS | 242 (227-249) | 162 (148-194) | 239 (224-239) | 201 (190-212) |
| The same, kIOPS per core | 16.5, 23.2, 19.7 | 11.7, 18.2, 14.3 | 16.4, 24.6, 18.9 | 16.1, 21.8, 18.5 |
| Write QD1: mean, p99 and CPU µs | 117, 494, 864 | 157, 553, 1,148 | 226, 750, 482 | 307, 831, 467 |
| Read QD1: mean, p99 and CPU µs | 109, 510, 800 | 142, 569, 997 | 182, 725, 359 | 204, 610, 289 |
| Sequential write, MiB/s | 2,411 (2,185-2,416) | 1,215 (1,132-1,261) | 2,184 (1,925-2,560) | 1,925 (1,903-2,411) |
| Sequential read, MiB/s | 4,266 (3,851-5,333) | 2,645 (2,591-2,695) | 4,339 (4,296-5,659) | 4,102 (4,094-4,346) |

The default's QD1 write p99 is twice that of the run against Ceph, and would **miss** that target.

`--unix-links` applies only within a host. With version 0.2.0 it gave 15%, 23% and 30% more IOPS for writes, reads and the mix.

## Against Vitastor

Measured at the same commit, on another idle machine of the same kind. Cells are fedpool's median, Vitastor's, and the factor in
fedpool's favour. Bold factors **miss** the target.

| Job | tmpfs | Disk | Target |
|---|---|---|---|
| Write, kIOPS | 193 (188-199), 55 (55-60): 3.5 | 54 (50-56), 7.0 (6.4-8.1): 7.8 | 2 |
| Read, kIOPS | 314 (310-340), 169 (155-177): **1.9** | 90 (89-92), 86 (86-94): **1.05** | 2 |
| Mix, kIOPS | 259 (249-260), 95 (93-103): 2.7 | 77 (72-78), 17 (16-19): 4.5 | 2 |
| Write, kIOPS per core | 16.3, 5.6: 2.9 | 8.9, 2.1: 4.2 | 2 |
| Read, kIOPS per core | 23.7, 14.7: **1.6** | 13.2, 12.8: **1.03** | 2 |
| Mix, kIOPS per core | 20.2, 8.9: 2.3 | 9.6, 4.1: 2.3 | 2 |
| Write, read and mix, p99 | 1.9, 1.01, 9.0 | 4.0, 1.07, 12 | 1 |
| Write QD1, mean µs | 111 (109-122), 578 (552-583): 5.2 | 742, 1,419: **1.9** | 2 |
| Write QD1, p99 µs | 268 (261-399), 922 (889-946): 3.4 | 2,474, 3,949: **1.6** | 2 |
| Read QD1, mean µs | 116 (102-121), 325 (313-328): 2.8 | 309 (270-615), 306 (288-378): **0.99** | 1 |

In one of the three runs on the disk, QD1 writes took over 100 ms with both systems.

Vitastor 3.2.3 used its fio engine, TCP, 128 placement groups, `immediate_commit=all`, `directsync` for data, metadata and
journal, and no stored checksums. Its batching mode (`immediate_commit=none`, with fio's `fsync=1`) was measured only on a busy
machine. There it delivered a sixth of the write IOPS on disk, but was faster at QD1, so the QD1 write factors may be lower against it.

## Polling

From the run against Vitastor. Polling is off with `--busy-poll 0` in the servers and `--serial-poll 0` in the gateway.

| Job | Without polling | Factor against Vitastor | CPU µs per request: default, without polling, Vitastor |
|---|---|---|---|
| Write, tmpfs, kIOPS | 170 (164-176) | 3.1 | 61, 63, 180 |
| Read, tmpfs, kIOPS | 256 (248-276) | **1.5** | 42, 42, 68 |
| Mix, tmpfs, kIOPS | 199 (163-201) | 2.1 | 50, 53, 112 |
| Write, read and mix, disk, kIOPS | 57, 91, 69 | 8.1, **1.05**, 4.0 | |
| Write QD1, tmpfs, mean and p99 µs | 288, 840 | 2.0, **1.1** | 817, 440, 939 |
| Write QD1, disk, mean and p99 µs | 877, 2,507 | **1.6**, **1.6** | 1,558, 946, 1,227 |
| Read QD1, tmpfs, mean µs | 312 | 1.04 | 853, 392, 313 |
| Read QD1, disk, mean µs | 456 | **0.67** | 1,520, 536, 253 |

A server polls for a client at QD1 only while it gets more than 1,000 of its requests a second. By calculation, that ends at pools of
about 14 servers.

## Other workloads

[workloads.md](workloads.md) covers single volumes, large requests, image copies, block status and repair.
