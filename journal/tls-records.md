# One TLS record layer

## Problem

TLS took 12% to 23% of the data path's CPU time ([profiles](speed-prototypes.md)). OpenSSL 3.0 has no vector AES, and copies each byte twice.
A newer OpenSSL gained nothing, and the test kernel has no kernel TLS ([small-requests.md](small-requests.md)).

The stream also had three ways to make a record. Probes of a connection need padding, which TLS 1.2 lacks, so a further file derived TLS 1.2 keys
and forged empty records. Five bugs were in that path alone.

## Options

| Option | Assessment |
|---|---|
| An own layer for peer links, and OpenSSL's for NBD (17735da) | Was built and removed: two implementations of security-critical code. |
| **An own layer for every stream, with TLS 1.3 and AES-128-GCM only** | Chosen. QEMU and libnbd, the documented clients, use TLS 1.3 by default, and every TLS 1.3 peer has that cipher. The handshake stays in OpenSSL, whose session is freed after it. The cipher is from libipsec-mb, or from OpenSSL on other processors. |

The layer gathers a record's plaintext into its output, and encrypts it there. That copy is 2.3% of all CPU time with 1 MiB writes. Encrypting from the
source buffers would need a streaming call per frame header, so we left it.

## Result

Real processes on 32 quiet cores, tmpfs, NBD; medians and ranges of three alternating runs of 48a5c99c and e934d322.

| Requests a second | OpenSSL's records | Own layer |
|---|---|---|
| 4 KiB reads, one volume | 89,000 (82,000-90,000) | 104,000 (98,000-110,000) |
| The same, four volumes | 330,000 (309,000-357,000) | 333,000 (326,000-383,000) |
| Reads at queue depth 1 | 8,000 (7,500-8,100) | 9,400 (9,200-10,900) |
| Writes at queue depth 1 | 6,100 (5,500-6,200) | 6,900 (6,700-8,100) |
| 1 MiB reads | 2,080 (1,780-2,180) | 2,020 (1,960-2,470) |
| 1 MiB writes | 1,160 (910-1,170) | 1,010 (960-1,050) |

**Wrong guess:** that large transfers would gain most, as the prototype's 52% on 12 cores suggested. Here they did not gain, and the median of large writes is lower. Their profile
has 9% in the cipher, and more in the kernel's wake-ups and copies. Small writes at depth were not recorded in this run.

## Fuzzing

`tls_record_fuzzer` gives the same records to this layer and to OpenSSL, and requires the same plaintext and the same end. It found one difference in its first 3,000 inputs:
we refused a record whose content and padding exceed 2^14 + 1 bytes, as RFC 8446 allows, and OpenSSL accepts it. The layer now limits only the content.
