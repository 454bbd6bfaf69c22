# Large transfers: I/O threads, page faults and copies

All figures are **measured** on real processes: 6 servers on tmpfs, 3 copies, alternating runs of 1 or 2 s. Cells list
every run. "Idle" is a virtual machine that ran nothing else, although its host did; one binary varies there by up to 50%.
"Loaded" had a load average of 25 to 50. [workloads.md](figures-0.3.0/workloads.md) has the current figures.

## Problem and roofline

One volume reached about 650 MiB/s with 1 MiB writes, because one gateway thread received each byte and sent it three times.

| CPU µs per MiB, four volumes | Gateway | Servers | fio | For 85% of the roofline: 4 gateway threads, 6 servers |
|---|---|---|---|---|
| Write | 1,570 | 2,300 | 510 | 880, 1,320 |
| Read | 770 | 840 | 340 | 450, 670 |

Sends and receives are over 70% of the gateway's time. nbdkit's null plugin needs 370 µs per MiB and TCP connection, so three
sends cost 1,100 µs before any work of ours. Only more threads or fewer kernel copies can help.

## I/O threads

| Design | Decision |
|---|---|
| Several threads own the shards of one volume | Not built: most small requests would cross threads too. |
| Worker threads make only the `sendmsg` calls | Not repeated: encryption would stay on one thread, and real links are encrypted. |
| A whole stream, with its TLS session, moves to another event loop | Built. Protocol code and the simulator are unchanged. |

Reference counts stay non-atomic: the other thread wraps a buffer's memory and sends the original back when it is done.
That also returns each block to the memory cache of the thread that allocates it.

| MiB/s, idle, first version | No I/O threads | 3 per gateway thread | Also 1 per server |
|---|---|---|---|
| One volume, 1 MiB writes | 602, 730 | 1,275, 1,322 | 1,315, 1,348 |
| One volume, 1 MiB reads | 1,786, 1,679 | 2,412, 2,219 | 2,223, 2,278 |
| One volume, random 64 KiB writes | 437, 536 | 885, 854 | 908, 981 |
| One volume, encrypted writes | 369, 361 | 507, 625 | 626, 597 |
| One volume, encrypted reads | 1,042, 961 | 1,877, 1,956 | 1,803, 1,859 |
| Four volumes, writes | 2,146, 2,086 | 2,178, 2,058 | 1,599, 1,537 |
| Four volumes, reads | 4,040, 4,264 | 3,744, 3,646 | 3,678, 4,264 |
| Four volumes, encrypted writes | 1,125, 1,292 | 1,335, 1,327 | 1,609, 1,600 |

We expected four volumes to gain as much as one. Instead the gateway's CPU time per MiB doubled. Our untested explanation
is that the 32 vCPUs share cores and memory bandwidth. It would also explain why io_uring's workers
[had gained nothing](data-path-speed.md#third-round): that trial had only four volumes. Servers got no I/O threads, and
polling in the I/O threads gained nothing clear.

So the threads must be used only where they help:

| Rule | Result |
|---|---|
| Start when the loop is saturated; stop below the rate at the start | The table above. On the loaded host, four volumes lost 20%. |
| Stop unless the loop's rate rises by 20%, and back off | Four volumes still kept their threads: 3,330 µs per MiB against 1,590, for equal throughput. |
| Count at most 1 MiB per payload | A 32 MiB request had inflated the first measurement, so those never kept their threads. |
| Compare the rate of the whole process, and skip the first interval | Four volumes, loaded: 1,690 µs against 1,530. One volume's reads kept their threads without a gain. |
| Measure the loop alone again after 0.6 s, then at doubling intervals | In a series of 1 s jobs, 1 MiB writes gained nothing (644-694 MiB/s): the backoff of the preceding reads still applied. |
| Forget the backoff when the load ends; start at 60% utilization instead of 75% | Writes 1,168-1,396 MiB/s against 660-927. `qemu-img convert`, for which the lower threshold was meant, gained nothing. Four volumes read 4,304-4,532 against 4,511-5,460. |
| Start only in a loop with 40% of the process's bytes | Kept, to end those attempts with four volumes. Only a unit test covers it. |

Reads of up to 1 MiB on unencrypted links gained nothing in the last run, and those of 64 KiB lost 15%, within the noise.

The costs: one volume takes 60 to 80% more gateway CPU time per MiB. A second volume on the same gateway thread shares the
links, whose queues grow with the doubled rate. Its QD1 reads took 1.6, 2.3 and 2.4 ms instead of 0.7, 0.8 and 1.5 (loaded).
`slo/noisy_size` started no I/O thread, because its emulated devices are the limit.

## Other changes, each by itself

| Change | Before | After |
|---|---|---|
| Huge pages for buffers above 8 MiB: 32 MiB writes, MiB/s, idle (against 0.2.0) | 320, 290, 320 | 420, 450, 510; with I/O threads 930, 900, 960 |
| Repair data bypasses Protobuf, which saves 5 of 8 copies in user space: CPU seconds per 2 GiB, loaded | 6.5, 7.1, 6.9 | 7.2, 6.5, 5.3: no clear gain, although copying fell from 20% to 8% of the profile |
| A hash table instead of a tree of 4 KiB nodes in the write-back cache: unaligned writes, kIOPS, loaded | 27, 36, 54 | 34, 39, 64; server CPU time per write from 123 to 98 µs |

## Rejected

Commit ca3f9d4 holds the first three.

| Trial | Result |
|---|---|
| `vmsplice` and `splice` for NBD replies on a Unix socket | 15 to 30% less gateway CPU time; one volume read 1,280-1,600 MiB/s instead of 1,000-1,200. **Unsafe:** a proxy that splices from the socket still refers to our pages after `SIOCOUTQ` reports them read, and would deliver their next contents. |
| The same for TCP links | Four volumes wrote 1,930-1,980 MiB/s instead of 2,590-2,710 (loaded). |
| 1 MiB receive blocks, a 4 MiB input window and huge pages in the gateway | 1,210-1,570 MiB/s against 1,430-1,570 |
| 1 MiB stripes, which show what one frame per server could gain | 1,880-1,930 MiB/s against 1,690-1,960 |

## Not improved

- **Block status and zeroing of an empty volume.** A third of the time is `sendmsg`, mostly for waking 11 servers per request,
  and no function of ours exceeds 3%. [The options](wide-workloads.md#block-status-of-40-tb-not-improved) are unchanged.
- **Sequential reads from a disk** depend on fragmentation: 2,520 MiB/s after sequential writes, and 1,060 after random writes
  had replaced a fifth of the blocks (loaded, one run). The comparison with peers reads after its random writes, and
  before the defragmenter has had idle time.
- **Sequential 4 KiB writes** were not slower than random ones this time: 41-45 kIOPS against 31-34 with 0.2.0, idle.
- **Repair** takes 0.90-1.20 s per 2 GiB against 1.12-1.16 with 0.2.0, idle. The servers' threads are nearly saturated, 63% in the kernel.
