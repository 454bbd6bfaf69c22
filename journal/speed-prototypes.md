# Data path speed: limits, prototypes and targets

- **QEMU gets 20,000 to 30,000 IOPS per volume** from 0.4.1. Its NBD client is the limit.
- With encryption, fedpool leads Vitastor by 2x in latency and disk writes, but not in read throughput.
- **Five prototyped changes take one volume to 249,000 reads and 135,000 writes a second**, with today's frames, quorums and
  disk format. io_uring networking and UDP gain nothing.
- `bench/compare_peers.py` was unencrypted and limited by fio's 10 µs per request, so it hid these gains.

## Method

Figures are **measured** at c05999b unless marked *estimated*. Cells are the median (range) of three alternating runs of 1 or 2 s.
Defaults: 12 vCPUs of a busy EPYC virtual machine, 6 servers on tmpfs, 3 copies, 4 gateway threads, `--encrypt-local-links`,
volumes of 128 or 256 MiB, random 4 KiB requests. Identical configurations differed by up to 20%, so trust ratios.

Not measured: NVMe, a real network, a KVM guest, large indexes. Loopback charges the receiver's TCP and wake-up to the sender.

The prototypes lacked failure handling and were not kept. [speed-benchmark](speed-benchmark.md) describes the benchmark that came
of them: its `block_load` and `roofline` succeed the `block_load` and `minimal_data_path` of this entry.

## Version 0.4.1

Vitastor 3.2.3 ran with its fio engine, `immediate_commit=all` and no stored checksums. Encrypted means `proto_checksums=gcm`, without
its optional ISA-L cipher. On tmpfs it pays for io_uring worker threads, which fedpool avoids; that flatters our latency.

| fio | fedpool | Vitastor, encrypted | Vitastor, unencrypted |
|---|---|---|---|
| 4 x QD32 read, kIOPS | 151 (135-183) | 138 (127-152) | 159 (141-166) |
| 4 x QD32 write | 83 (78-95) | 43 (41-50) | 55 (54-61) |
| One volume, QD128 read | 104 (95-109) | 38 (36-40) | 46 (41-51) |
| The same, write | 59 (52-61) | 41 (41-42) | 52 (52-53) |
| QD1 read, µs | 115 (86-140) | 264 (221-316) | 236 (210-275) |
| QD1 write, µs | 138 (120-149) | 554 (449-575) | 507 (449-507) |
| 1 MiB read after random writes, MiB/s | **2,510** (2,388-2,579) | 3,603 (3,571-3,947) | 4,537 (4,475-4,944) |
| 1 MiB write | 1,432 (1,339-1,452) | 781 (761-837) | 1,122 (1,107-1,165) |
| 1,000 reads/s, CPU µs with fio | **736** (666-751) | 551 (491-646) | 461 (375-574) |
| 1,000 writes/s | 881 (832-890) | 1,066 (950-1,081) | 970 (740-1,315) |
| Virtual disk, 4 x QD32 read, kIOPS | 111 (94-114) | 111 (111-117) | |
| The same, write | 66 (52-67) | 8.5 (8.1-11) | |

With `use_sync_send_recv` and cached I/O, encrypted Vitastor wrote 1,193 MiB/s; small requests were unchanged.

| Outlier, worst first | Result | Cause |
|---|---|---|
| `qemu-img bench -d 128` | Reads 25 (24-36), writes 19 (15-24) kIOPS; `qemu-storage-daemon` 30 and 22 | 16 requests in flight |
| One server process (reads with one copy) | Reads 149 (137-152), writes 94 (83-96) kIOPS; 671 and 599 MiB/s | One thread: **10-15% of a fast NVMe** |
| CPU time at QD1 | 830 µs per read, 1,000 per write; Vitastor 239 and 824 | Seven threads poll for one client |
| 4 KiB trim, write-zeroes | 17 (15-17), 16 (14-17) kIOPS | `UnwrittenShardFinder` probes first |
| Sequential 512 B writes, QD32 | 14 (12-15) kIOPS; 4 KiB: 35 | Serial read-modify-writes per block |
| Unaligned 4 KiB, random 512 B writes | 24 (24-30), 40 (35-42) kIOPS | Read-modify-write |
| 1 MiB reads after random writes, disk | 4,467 server µs per MiB (one volume); before: 1,554 (four) | Probably fragmentation |
| Two gateways, one volume | Reads 41 (35-47), writes 31 (31-37) kIOPS | Handovers |
| 20 servers, one volume | Reads 79 (67-92), writes 45 (43-50) kIOPS | Smaller batches |
| Idle server with data | 0.3-0.7% of a core, 26-39 MiB; Vitastor 0.03%, 40-103 MiB | Partly scrub |

Four connections to one volume perform like one (97 and 49 kIOPS). Block status lists 40,000 extents in 65 to 69 ms.

## Roofline

`minimal_data_path.cc` has our messages, encryption, checksums and tmpfs I/O, but no failure handling, shaper, persistent index or
tenant. It is the roofline below.

| Per request, gateway + servers | Read | Write |
|---|---|---|
| Messages (from the code) | 2 NBD + 4 | 2 NBD + 6 |
| System calls: sparse; QD128 | 10 + 12; 0.2 + 1.6 | 15 + 19; 0.3 + 1.3 |
| Wake-ups: sparse; QD16; QD128 | 4.2; 0.55; 0.07 | 5.4; 0.8; 0.12 |
| Kernel copies (from the code) | 5 | 11 |
| AES-GCM bytes: µs with OpenSSL; with libipsec-mb | 8 KiB: 3; 0.4 | 24 KiB: 9; 1.3 |
| CRC-32C (0.09 µs each) and XXH3 (0.26 µs) passes | 2 and 1 | 4 and 3 |
| Coroutine frames and small buffers | 13 + 19, 17 KB | 11 + 28, 16 KB |
| `malloc` calls | 1 + 2 | 4 + 16 |
| Clock readings | **32** + 5 | **54** + 8 |
| CPU µs today, one volume, QD128 | 9.1 + 14.0 | 17.6 + 36.8 |
| CPU µs of the roofline | 2.9 + 6.9 | 4.6 + 10.1 |

| Profile at QD128, % | Our code, allocator, clock | TLS | Sockets, wake-ups | Device | Checksums |
|---|---|---|---|---|---|
| Gateway, read / write | 44 / 34 | 15 / 23 | 34 / 34 | | 1 / 0 |
| Servers, read / write | 44 / 55 | 14 / 12 | 12 / 9 | 12 / 8 | 3 / 4 |

Our code is the largest cost, although only the clock stands out. The store alone takes 30% of a server's writes. The 21% that the fixes of
0.4.1 [lost](fix-costs.md) was not bisected; the keyed hash explains under 3 points of the servers' profile.

A sparse request costs about 60 µs per wake-up on this machine. The roofline needs 218 µs per read and 297 per write, so the
existing target of 250 µs for their mix is unreachable here.

## Prototypes

One volume at QD128, in kIOPS. The client is `block_load`, which takes 0.6 to 2 µs per request. Each row adds to the last.

| Change | Read | Write | Gateway µs |
|---|---|---|---|
| Today, NBD | 103 (94-107) | 55 (52-58) | 9.1, 17.6 |
| vhost-user-blk | 125 (121-133) | 75 (67-77) | 7.9, 13.3 |
| Own TLS records, cached clock, vector XXH3 | 159 (157-160) | 112 (96-114) | 6.2, 8.7 |
| Gateway fast path | **249** (233-254) | **135** (125-136) | 3.9, 7.1 |
| `--busy-poll 5ms` everywhere | 295 (283-297) | 171 (160-188) | 3.4, 5.8 |

| Change alone | Before, after | Verdict |
|---|---|---|
| Own TLS records (17735da) | Reads 95 (84-104), 129 (97-134); writes 58 (37-58), 70 (47-83); 1 MiB writes 1,427 (1,313-1,583), 2,164 (1,895-2,240) MiB/s | Large |
| One clock reading per event | Reads 125 (114-129), 134 (132-143); writes 64 (54-65), 78 (73-84); with NBD 0 to 5% | Small |
| `XXH3_64bits_withSecret_dispatch` | 0.26, 0.06 µs per block; throughput within noise | Small |
| Trim without a probe | 21 (20-22), 138 (113-139) | Large; an upper bound |
| Polling at QD16 | Reads 54 (23-69), 124 (92-132); writes 29 (26-47), 82 (76-100); the former under 3-7% steal | Large; takes eight cores |
| No version probe (unsafe) | Reads 95 (84-104), 121 (100-121); with the fast path 249, 266 (260-274), or +22% for four volumes; sparse CPU -24% | Not worth leases |
| Roofline: one probe per link and batch | 335 (208-389), 389 (356-428) | Within noise |
| Roofline: io_uring with multishot receive, provided buffers, `DEFER_TASKRUN` | Reads 335, 372 (192-388); writes 218 (205-231), 186 (186-191); 48 servers -12 to -20%; sparse ±5%, also when waking only for the last reply | **Nothing** |
| Roofline: UDP with GSO, GRO and own AEAD, without loss recovery | Reads 335, 385 (304-417); writes 218, 221 (219-229); 48 servers -9%; sparse -7 to +12% CPU | **Nothing** |
| Roofline: 1, 2, 4 gateway threads, QD128 each | Reads 335, 788, 1,283; writes 218, 396, 799 | Scales; excludes a cross-thread handoff |

With 48 servers, the roofline's gateway thread falls from 388 to 121 k reads. So wide pools need several threads per volume, and the
benchmark needs a wide pool.

Debian 12's QEMU 7.2 has `vhost-user-blk-pci`, and ran a boot sector from the prototype under emulation. It needs shared guest memory.
Neither bookworm nor its backports has libblkio, and fio 3.33 predates that engine, so benchmarks need `block_load` or a guest.

## Targets

Same method, encrypted, through vhost-user. Cells are read / write. The peer is Vitastor's best configuration, usually unencrypted, under fio.
Targets are *estimated*.

| Measure | Today | Peer | Prototype | Roofline | **Target** |
|---|---|---|---|---|---|
| One QEMU disk, QD128, kIOPS | 25 / 19 | 46 / 52 | 249 / 135 | 335 / 218 | **300 / 170** |
| One volume, QD512, two threads | 80 / 57 | | 341 / 146 (one) | 788 / 396 | **550 / 280** |
| One volume, 20 servers | 79 / 45 | | 148 / 97 | | **250 / 150** |
| Four volumes, QD128 | 299 / 143 | 166 / 64 (16% steal) | 561 / 189 | 1,283 / 799 | **850 / 400** |
| Their CPU µs, with client | 26 / 62 | 48 / 123 | 15 / 41 | 7 / 12 | **11 / 24** |
| One server thread, kIOPS | 149 / 94 | 115 / 58 | 177 / 127 | 324 / 412 | **280 / 250** |
| One server thread, MiB/s | 671 / 599 | 1,263 / 505 | 1,058 / 837 | 1,520 / 1,660 | **1,300 / 1,300** |
| One server, four threads, reads | | | | 1,300 k, 6,000 MiB/s (*estimated*) | **1,000 k, 5,000 MiB/s** |
| Four volumes, 1 MiB, MiB/s | 3,493 / 1,402 | 4,537 / 1,193 | 4,631 / 2,057 | 6,140 / 2,790 | **5,500 / 2,400** |
| QD1 µs, polling client | 42 / 70 (with vhost-user) | 236 / 507 (sleeping) | 34 / 57 | 23 / 33 | **30 / 45** |
| 1,000 requests/s, CPU µs without client | 458 / 611 | 189 / 679 (servers only) | 380 / 535 | 218 / 297 | **280 / 380** |
| 4 KiB trim, kIOPS | 17 | | 138 | | **170** |
| Sequential 512 B writes, kIOPS | 14 | | | | **60** |

Twice the peer exceeds this machine's roofline for large and sparse reads, so those targets follow the roofline. On other machines,
hold the ratio to `minimal_data_path`, run alternately. The prototype with polling reaches the first row; the other throughput rows
also need the server's fast path or more threads.

## Ranked changes

0. **Fix the benchmark first:** encryption, `block_load`, QEMU, one volume, one server, 20 servers. Fail a change that loses 5%.
1. **vhost-user-blk in the gateway:** 4 to 5x over QEMU's NBD client, with `block_load` as the guest, mostly from the queue depth. It needs multiple queues, discard,
   resubmission after a gateway restart, validation of guest descriptors, and the guarantees for closed connections. Copy
   written data before checksumming it. Keep NBD for tools.
2. **A fast path without coroutines** for aligned requests in a settled epoch, with preallocated slots. Gateway: +56% reads and +20%
   writes. Use one timeout queue, and hand anything unusual to today's code. The prototype omits hedging and range locks, so expect somewhat less.
   Then the server: answer probes inline, and update the index per commit without `malloc` (*estimated* 2x; not prototyped).
   Both paths must run in the simulator.
3. **Restore the own TLS record layer:** +20 to 36%, and +52% for large writes. The wire format stays TLS 1.3; fuzz it against OpenSSL.
4. **Two small edits:** the cached clock and vector XXH3, together up to 20%.
5. **Trim:** let the member skip the tombstone, in one round trip (up to 6x; needs a safety argument). Merge queued partial writes of
   one block (*estimated* 4x).
6. **Several threads per volume, partitioned by shard,** which already is the unit of ownership (*estimated* 1.8x with two).
7. **Several threads per server,** with one store partition each, and a common ledger and device budget. Even with a null
   device, one roofline thread ends at 741 k reads or 2,500 MiB/s.
8. **Polling by a core budget:** up to 2.3x for reads at QD16, where it is off today; bound it at QD1.

Do not build io_uring networking, a UDP transport or read leases.
