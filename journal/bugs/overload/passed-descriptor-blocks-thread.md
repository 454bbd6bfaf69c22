# A descriptor that a local client passed could block a gateway's thread (partly open)

- **Found by:** a model-run tester's lead for vhost-user, and the search for blocking calls for NBD.
- **Symptom:** A client of a pool's socket attaches a TCP socket with `SO_LINGER` and unsent data to any byte. The thread
  then serves no volume for as long as the client has chosen. Only a hostile client does this.
- **Cause:** `recv()` discards the descriptor, and its last close waits in the thread that drops it. So does closing a
  socket whose queue has one.
- **Fix:** The NBD listeners clear `SO_PASSRIGHTS`, so the client's `sendmsg()` fails. That needs Linux 6.16.
- **Cost:** None.
- **Open:** older kernels, and vhost-user, which needs descriptors. Two designs were considered, and neither was built. A
  signal ends the wait, but a watchdog leaves a stall per message. A thread that closes every descriptor and socket of local
  clients can itself be blocked, so each pool needs its own. Neither keeps a front end from blocking the thread with
  memory in a file that it serves itself.
- **Test:** `test_passed_descriptor_does_not_stop_the_thread`, which is an expected failure in the open cases.
