# A speed benchmark whose client is not the limit

## Problem

`make bench` ran fio over unencrypted links, on four volumes and six servers. fio takes 10 µs per request, so it capped one volume near
100,000 IOPS, and [prototypes](speed-prototypes.md) that were 2.4 times as fast would have shown no gain. Links between hosts are always
encrypted. Nothing measured QEMU, one server, a wide pool or trims.

## Choices

| Question | Options | Choice |
|---|---|---|
| Client | fio: 10 µs per request. libnbd: several system calls per request. An own client: 1.4 to 2.8 µs at queue depth 128. | `block_load`. libnbd negotiates, and the requests bypass it. Peers are still measured with fio, their only client here, so their client CPU time has its own column. |
| Verification | In the timed runs, or in separate ones | Separate. Generating and comparing the data would make the client the limit again. The verified run fills the volume, sends the same job without overlapping requests, and reads everything back. |
| Roofline | fio against nbdkit's null plugin and raw files, added up; or a program with our messages, encryption and checksums | The program. The sum of hops was itself limited by fio, and left out encryption. It keeps only TCP with epoll, because io_uring and UDP gained nothing. |
| The roofline's cipher | OpenSSL: 3 µs per read. libipsec-mb: 0.4 µs. | libipsec-mb, although it exists only for x86-64. A slower cipher would flatter fedpool. |
| Regression | Any median 5% lower; or also ranges that do not overlap | Both conditions. Three runs of one binary differ by up to 30% on a shared host. |

## First results

Real processes on a 32-core EPYC virtual machine, under 0.2% steal. Medians of three alternating runs, in kIOPS. de47b6e has the data path of
0.4.1 and two small fixes.

| Job | Baseline (cce9ae3) | de47b6e | Roofline |
|---|---|---|---|
| One volume, write; read | 60; 87 | 50; 84 | 115; 268 |
| Four volumes | 151; 340 | 127; 276 | 373; 915 |
| QEMU | 17; 23 | 18; 25 | |
| One server | 88; 132 | 98; 134 | 276; 240 |
| 20 servers | 41; 51 | 42; 67 | 98; 184 |
| Queue depth 1, mean µs | 352; 331 | 191; 132 | 162; 105 |
| 1,000 requests a second, CPU µs | 629; 380 | 722; 373 | 304; 206 |
| 1 MiB, MiB/s | 861; 1,658 | 1,072; 1,779 | 1,291; 3,553 |
| 4 KiB trim; write-zeroes | **138; 114** | **8.2; 13** | |

The new jobs found a regression at once: trims of written data are 17 times slower than in the baseline, which did not probe for unwritten
ranges first. Four volumes lost 16% to 19%.

The roofline's writes are half of the 218,000 that its prototype reached on 12 cores of another host. Compare only figures of one run.
