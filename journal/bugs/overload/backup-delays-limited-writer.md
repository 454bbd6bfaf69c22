# A backup delayed each write of a volume with a limit

- **Found by:** a model-run tester.
- **Symptom:** At `--max-bandwidth 10MiB/s`, the median 4 KiB write took 1.6 s during a backup through the same gateway.
- **Cause:** Snapshot reads shared the volume's FIFO queue, and the backup kept 16 MiB in it.
- **Fix:** They have their own queue, and take their tokens in installments of at most 10 ms: half of the rate, or the
  tokens above a quarter of the burst. A volume below half of its limit therefore finds tokens in the bucket.
- **Rejected:** Priority for the volume would starve the backup of a busy one. Alternating between two queues would
  still delay a write by a whole read, which is 200 ms for 2 MiB.
- **Cost:** A throttled snapshot reader wakes its thread at least every 10 ms. During a backup, the volume's burst is 25 ms
  of its rate instead of 100 ms.
- **Test:** `LimitedBackup`, and `test_snapshot_reads_do_not_delay_the_writer_of_a_limited_volume`.
