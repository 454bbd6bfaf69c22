# vhost-user-blk in the gateway

## The problem

QEMU's NBD client keeps 16 requests in flight, so a guest got 20,000 to 30,000 IOPS from a volume that gave other clients
100,000. Debian 12's libvirt also cannot set `reconnect-delay` on a disk, and a resize needed a gateway restart and two
monitor commands. With vhost-user, the gateway reads the guest's rings itself, and libvirt has a native disk type for it.

## What it gains by itself

Real processes: `bench/compare_peers.py`, test build, encrypted links, 6 servers on tmpfs, one volume, random 4 KiB
requests, median (range) of three alternating runs of 1 s. The host's load average was 190 to 270 on 32 cores, with 7% steal,
so only the CPU times and the large ratios mean much. `block_load` stood in for the guest; no KVM guest was measured.

| QD128 | Read, kIOPS | Gateway µs | Write, kIOPS | Gateway µs |
|---|---|---|---|---|
| QEMU's NBD client | 21 (17-29) | 16.0 | 9.8 (8.1-12) | 27.8 |
| NBD | 68 (58-101) | 6.6 | 24 (21-26) | 10.3 |
| vhost-user | 107 (81-120) | 4.9 | 31 (18-33) | 10.5 |

Most of the gain over QEMU's NBD client is the queue depth. QD1 latency was equal within the noise.

## Where the requests in flight are recorded

After a disconnection, QEMU restarts a ring at its used index. That is right only if requests complete in order.

| Option | Verdict |
|---|---|
| Complete in order | No state is needed, but one write without a quorum would hold back every later read of its queue. |
| The protocol's inflight region | The usual design, and the first plan. QEMU 7.2 does not migrate or save that region, yet migrates a guest whose back end is dead. The destination would run completed requests again, from descriptors that the guest has reused, and lose others. |
| The same, and complete in order during a migration | Fails if the gateway died before the migration began. |
| Reorder the available ring | That ring belongs to the driver. |
| **The unpublished entries of the used ring** | Chosen. The state is in the guest's memory, so it moves with the guest. |

The driver has at most one queue size of requests outstanding. So with `n` in flight, the `n` entries from the used index on
are free, and the driver does not read them. The device lists the heads there. `avail_event` marks the end of the list, which is
also the value that the event index needs. A completion exchanges its entry with the first one and increments the index.

The exchange takes several stores, and a kill between two of them would lose a head. So the first entry's length field names that
head beforehand. `virtqueue_test.cc` single-steps the device, and recovers from the memory after each store, also of the
recovery. It fails without that tag, and if the device assumes ordered completion.

The inflight region remains, and holds the volume's ID. A guest that reconnects to a socket with another volume is refused,
even if the gateway was given a short name.

A late write of the dead gateway needs nothing new: the next gateway fences the shard before it resubmits. For the same reason, SIGTERM
just closes the connections.

## Other decisions

| Question | Choice | Rejected |
|---|---|---|
| A truncated memory file | A SIGBUS handler maps a private page and marks the memory as damaged, before any copied byte is used. | Requiring seals excludes hugetlbfs files, and does not cover a lack of huge pages. `process_vm_readv` costs a system call per access. |
| An outage | Retry without a timeout. | `vhost-user-blk-pci` has no `werror=stop`, so an error makes the guest's file system read-only. |
| A conflict with another gateway | Retry too ([proof](../docs/internals/proofs.md#two-gateways-write-one-block)). | An error: a backup that only reads can cause the same report. |
| The handshake | Only `GET_CONFIG` and `GET_VRING_BASE` wait for the cluster. Threads are assigned by name, which needs no lookup. | Opening the volume first freezes QEMU's main loop when it reconnects during an outage. |
| A resize | One lookup every 2 s, which the volumes of a pool share. The notification repeats until the front end reads the config. | One notification: QEMU 7.2 ignores it while the device is stopped, and reads no config when it reconnects. |
| Kicks | Edge-triggered epoll, with no read of the eventfd. | |
| Memory slots | Not offered, so there are at most 8 regions. | Regions are removed before their replacements are added, so requests in flight would have to wait in between. libblkio needs this feature. |
| `volume attach` | A control socket and a file in the gateway's state directory, on a thread of their own. | Binding and `fsync` can block, and the file system may be on one of the gateway's volumes. |

## A wrong guess

I assumed that the closed-connection rules need only `RequestOrigin`, because vhost-user has no request like `NBD_CMD_DISC`. The
integration tests, the guests and a directed simulation passed. With a vhost-user client in the seeded workload, 28 of the first 135
`connections` seeds failed: a new vhost-user connection overtook the writes that an NBD client had sent before its `NBD_CMD_DISC`.
Both protocols now take a position in one order per volume
(`nbd::ConnectionPosition`), and 300 of 300 seeds pass (simulated).
