# Input for `promtool test rules`.
rule_files: [../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="fedpool", instance="a"}', values: 0x10}
      - {series: 'up{job="fedpool", instance="b"}', values: 1x3 0x6}
      - {series: 'fedpool_pool_list_outdated{instance="a"}', values: 1x10}
      - {series: 'fedpool_pool_list_outdated{instance="b"}', values: 0x3 1x6}
      - {series: 'fedpool_rack_servers{rack="far", state="down"}', values: 0x10}
      - {series: 'fedpool_pool_state{pool="lost", state="unavailable"}', values: 1x10}
      - {series: 'fedpool_pool_min_copies{pool="lost"}', values: 1x10}
      - {series: 'fedpool_pool_target_copies{pool="lost"}', values: 3x10}
      - {series: 'fedpool_pool_min_copies{pool="single"}', values: 1x10}
      - {series: 'fedpool_pool_target_copies{pool="single"}', values: 1x10}
      - {series: 'fedpool_pool_delivered_latency_seconds{pool="slow"}', values: 0.02x10}
      - {series: 'fedpool_pool_target_latency_seconds{pool="slow"}', values: 0.01x10}
      # Above its budget for the first four samples.
      - {series: 'fedpool_pool_delivered_iops{pool="slow"}', values: 2000x3 900x6}
      - {series: 'fedpool_pool_target_iops{pool="slow"}', values: 1000x10}
      - {series: 'fedpool_pool_snapshot_used_bytes{pool="slow"}', values: 79x10}
      - {series: 'fedpool_pool_snapshot_limit_bytes{pool="slow"}', values: 100x10}
      - {series: 'fedpool_pool_snapshot_used_bytes{pool="single"}', values: 79x3 80x6}
      - {series: 'fedpool_pool_snapshot_limit_bytes{pool="single"}', values: 100x10}
    promql_expr_test:
      - expr: count by (alertname, pool) (ALERTS)
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="FedpoolPoolUnavailable", pool="lost"}', value: 1}
          - {labels: '{alertname="FedpoolPoolOnLastCopy", pool="lost"}', value: 1}
      - expr: count by (alertname, pool) (ALERTS{alertstate="firing", pool!="lost"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="FedpoolScrapeFailed"}', value: 1}
          - {labels: '{alertname="FedpoolDirectoryUnavailable"}', value: 1}
          - {labels: '{alertname="FedpoolLatencyAboveTarget", pool="slow"}', value: 1}
          - {labels: '{alertname="FedpoolSnapshotLimitNear", pool="single"}', value: 1}
  # increase() extrapolates, so two misses count as slightly more than 2.
  - interval: 1m
    input_series:
      - {series: 'fedpool_pool_slo_windows_total{pool="two", result="missed"}', values: 1x60 2x5 3x20}
      - {series: 'fedpool_pool_slo_windows_total{pool="three", result="missed"}', values: 1x60 2x5 4x20}
    promql_expr_test:
      - expr: count by (pool) (ALERTS{alertname="FedpoolSloMissed"})
        eval_time: 80m30s
        exp_samples:
          - {labels: '{pool="three"}', value: 1}
