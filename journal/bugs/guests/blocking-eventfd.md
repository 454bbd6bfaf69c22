# A front end blocked a gateway thread for good

**Found by** a model-run tester. It filled its call eventfd, and cleared `O_NONBLOCK`.

**Cause.** Both processes share that flag, so the gateway's write blocked.

**Fix.** The gateway signals through the completion of an empty asynchronous read, which never blocks. If the kernel
refuses `io_setup`, it warns and writes as before.

**Cost.** `io_submit` instead of `write` per interrupt: 730 instead of 280 ns in a loop, and under 1% of the gateway's
profile at queue depth 128, on a loaded host.

**Test.** `test_guest_migration.py`: `test_full_call_event_blocks_no_thread`.
