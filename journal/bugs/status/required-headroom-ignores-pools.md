# `--require-headroom` admitted a pool that ended the headroom

- **Found by:** a model-run tester.
- **Symptom:** With racks of different sizes, a second pool was created, and `cluster status` then reported a shortfall.
- **Cause:** The check for one copy per rack saw only the new pool.
- **Fix:** It includes the existing pools with that flag, in a dry run, and in a fleet of up to 128 servers.
- **Cost:** Those commands query every pool. A plain creation in a larger fleet still warns only by the totals.
- **Test:** `test_required_headroom_counts_the_existing_pools_in_each_rack`.
