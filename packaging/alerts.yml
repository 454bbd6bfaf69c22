# Prometheus alerting rules for one cluster, scraped by the job "fedpool" through any number of gateways.
groups:
  - name: fedpool
    rules:
      - alert: FedpoolScrapeFailed
        expr: max(up{job="fedpool"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No gateway can read the state of the cluster."}
      - alert: FedpoolDirectoryUnavailable
        expr: min(fedpool_pool_list_outdated) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No gateway can read the list of pools."}
      - alert: FedpoolPoolUnavailable
        expr: max by (pool) (fedpool_pool_state{state="unavailable"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Pool {{ $labels.pool }} is unavailable."}
      - alert: FedpoolPoolRefusesWrites
        expr: max by (pool) (fedpool_pool_unwritable_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Shards of pool {{ $labels.pool }} that accept no writes: {{ $value }}."}
      - alert: FedpoolPoolOnLastCopy
        expr: max by (pool) (fedpool_pool_min_copies == 1 and fedpool_pool_target_copies > 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A shard of pool {{ $labels.pool }} has one copy left."}
      - alert: FedpoolPoolDegraded
        expr: max by (pool) (fedpool_pool_state{state="degraded"}) == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Pool {{ $labels.pool }} has been degraded for 15 minutes."}
      - alert: FedpoolLatencyAboveTarget
        expr: >-
          max by (pool) (fedpool_pool_delivered_latency_seconds > fedpool_pool_target_latency_seconds
          and fedpool_pool_delivered_iops <= fedpool_pool_target_iops)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Pool {{ $labels.pool }} misses its p99 target within its IOPS budget."}
      - alert: FedpoolSloMissed
        expr: max by (pool) (increase(fedpool_pool_slo_windows_total{result="missed"}[1h])) > 2.5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Pool {{ $labels.pool }} missed its SLO in several windows of the last hour."}
      - alert: FedpoolSnapshotLimitNear
        expr: max by (pool) (fedpool_pool_snapshot_used_bytes / fedpool_pool_snapshot_limit_bytes) >= 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The snapshots of pool {{ $labels.pool }} use {{ $value | humanizePercentage }} of their limit."}
      - alert: FedpoolServersDown
        expr: max by (rack) (sum without (state) (fedpool_rack_servers{state=~"down|unknown"})) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Servers down or silent in rack {{ $labels.rack }}: {{ $value }}."}
      - alert: FedpoolDiskFaulty
        expr: max by (rack, state) (fedpool_rack_servers{state=~"slow|stalled|cloned"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Disks in rack {{ $labels.rack }} that are {{ $labels.state }}: {{ $value }}."}
      - alert: FedpoolDuplicateServerName
        expr: max(fedpool_duplicate_server_names) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Several running servers have the same name."}
      - alert: FedpoolNoRackHeadroom
        expr: max(last_over_time(fedpool_largest_rack_loss_absorbable[5m])) == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The fleet could not restore all copies after the loss of its largest rack."}
