# Encryption and erasure

## Problem
After `pool delete`, 768 of 768 marker blocks were still on the disks, and 372 after a full overwrite. Overwriting cannot reach a disk that is absent or retired. Destroying a key does.

## Where to encrypt
| Option | Result |
|---|---|
| On the servers | Three times the work for writes, and the keys are beside the data. |
| A wrapper around the volume, with 512-byte units | Needs no change of the client, but a write of single bytes needs a read and a write that no lock orders across gateways. |
| **In `ShardSession`, after the merge of partial blocks** | Chosen. One call before each attempt, and one for each read piece. |

The tweak is the shard and the live block, so cuts, links, repairs and rollbacks copy ciphertext and need no key. A stored block of zeros is a hole: a ciphertext has that value with a probability of 2^-32768. A clone would need its source's key in every gateway, and both keys in the server that flattens it, so encrypted pools refuse clones.

## Keys
| Option | Result |
|---|---|
| `volume create` creates the key | Every administration host and API gateway needs the key service. |
| The first attachment creates one with a random ID | The catalog needs a record per deleted key, and a catalog that loses the ID leads to a second key. |
| **The first attachment creates it under the volume's ID** | Chosen. The creation is idempotent, and `list` finds leftovers without any record. |

The catalog has only a check value. A gateway whose layout lacks it asks the manager before it creates a key, because that layout may be stale and the key lost. So the very first attachment of a volume needs a manager. A key is destroyed once as many racks as copies have the volume's deletion, or the directory has the pool's.

## Cost
Real processes on two cores of a loaded AMD EPYC host, with TLS between them, three copies and NBD (`bench/measure_encryption.py`). CPU time in µs per request, as the median (range) of five alternating runs:

| Request | Series | Gateway, plain | Gateway, encrypted | Cluster, plain | Cluster, encrypted |
|---|---|---|---|---|---|
| 4 KiB write | 1 | 17.7 (14.6-19.4) | 18.0 (12.3-20.9) | 61.8 | 58.3 |
| | 2 | 8.8 (7.0-12.4) | 8.5 (7.8-15.0) | 31.8 | 28.0 |
| 4 KiB read | 1 | 5.9 (5.2-7.1) | 8.1 (6.4-8.8) | 16.0 | 20.2 |
| | 2 | 3.9 (3.7-4.3) | 4.6 (4.4-5.1) | 10.6 | 10.9 |
| 1 MiB write | 1 | 2,415 (2,169-2,669) | 2,735 (2,538-3,211) | 6,231 | 6,642 |
| | 2 | 1,985 (1,500-2,028) | 1,780 (1,741-2,561) | 5,267 | 4,263 |
| 1 MiB read | 1 | 857 (565-920) | 1,191 (1,058-1,271) | 2,169 | 2,556 |
| | 2 | 632 (524-663) | 863 (766-1,077) | 1,543 | 1,825 |

The neighbours' noise exceeds the difference for writes. The minima of series 2 give 0.7 to 0.95 µs per block throughout: 12% and 16% of the gateway's time for writes, and 19% and 46% for reads.

The goal was 10% of the throughput. A pool that is limited by its grants or disks loses none, because a block keeps its size. A gateway thread that is limited by its CPU misses the goal, by far for large reads. The cipher itself is in the way: 0.75 µs per block in OpenSSL 3.0, which lacks vector AES, and 0.10 µs to set the tweak, against 2 to 4 µs per block for the whole read path. libgcrypt 1.10 takes 0.50 µs, which would still miss the goal, and so did not justify a dependency. Not tried: a newer OpenSSL with vector AES for XTS, decryption in place, and the I/O threads.
