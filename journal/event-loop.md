# The event loop and peer links

## Problem

One thread per process must serve sockets, timers and a disk. A killed server must be noticed at once and restart on the
same port, and the same protocol code must run in the simulator.

## Sockets: epoll, not io_uring

The first plan was one io_uring for everything. It was dropped on paper, and never built:

- A ring holds references to its sockets until the kernel tears it down, which happens after the process has exited.
  Peers would get their resets late, and a restart could find its port in use.
- Container runtimes often disable io_uring. With epoll only the device needs a fallback, and tmpfs needs that one anyway.
- Per-connection receive buffers cost idle memory. With readiness, all connections of a loop share one 256 KiB block.

Profiles later showed little to gain (measured, gateway at 4 x QD32). `sendmsg` takes 50 to 57% of the CPU time, but that
is loopback TCP processing, page allocation and the wake-up of the receiver, all of which io_uring does too. System call
entry is not among the 12 most expensive symbols; the twelfth has 1%.

## Devices: io_uring, except on tmpfs

tmpfs has no non-blocking path, so io_uring hands each operation to a worker thread. fio measured 79 µs per 4 KiB read
that way and 2.4 µs with `pread`. On tmpfs the device therefore makes blocking calls. It makes them at the end of the loop
iteration, so that group commit batches as it does on a disk.

The file lock is on the descriptor that does the I/O. A separate descriptor would release the lock sooner after SIGKILL,
but the successor could then start recovery while writes of the dead process are in flight.

## Timers after SIGCONT

A process that resumes finds all its timeouts expired, and the answers waiting in its sockets. The loop fires a timer only
if its deadline precedes the last poll, so the answers are handled first.

## Dead links

TCP doubles its retransmission delay, so after a 30 s partition a connection can stay silent for another 20 s.

| Option | Verdict |
|---|---|
| `TCP_USER_TIMEOUT` | The simulator would not exercise it, and a paused peer's kernel keeps acknowledging. |
| Periodic heartbeats on every link | Idle cost grows with the number of links. |
| Open a second connection when the first is silent, and switch if it answers | No false positives, but adds connections to a peer that may be overloaded. |
| **Ping only while an answer is due; close after 3 s** | Free when idle. It counts pings, not time, so a local pause closes nothing. |

Simulated: after partitions of 0.3 to 60 s, a call succeeds within 2 s of the healing
(`ReconnectsSoonAfterAPartitionOfAnyLength`).

## Local authentication

TLS on every link would make the simulator depend on OpenSSL's random generator and pay a key exchange per connection.
Local links use two HMACs instead. Challenge and response alone can be relayed: a local user binds a dead server's port,
passes the handshake on to a live server and then injects frames. So each side hashes the socket addresses it sees into its
Hello. A mismatch selects TLS instead of failing, which keeps SSH tunnels and proxies working.

## Asynchronous key lookup for NBD

OpenSSL's key callback cannot suspend, and tenant keys come from the pool's voters. `SSL_MODE_ASYNC` could pause it, but a
paused job cannot be cancelled by destruction. The server instead parses the identity itself, from the ClientHello in
TLS 1.3 or the ClientKeyExchange in TLS 1.2, fetches the key, and only then lets OpenSSL continue.
