# Example Prometheus rules for one cluster, whose nodes are scraped as the job "logmerge".
groups:
  - name: logmerge
    interval: 15s
    rules:
      - alert: LogmergeNoLeader
        expr: absent(logmerge_server_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No server is the leader. Run logmerge status."}
      - alert: LogmergeCommitsBlocked
        expr: max(logmerge_cluster_unwritable_groups) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Some placement groups have no majority of writable stores, which can block commits. Run logmerge status."}
      - alert: LogmergeDegraded
        expr: max(logmerge_cluster_healthy) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A server or store is down or catching up. Run logmerge status."}
      - alert: LogmergeStoreDegraded
        expr: max(logmerge_cluster_degraded_stores) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A store is up but lacks blocks or writes. Stop no other store, and run logmerge status."}
      - alert: LogmergeStoreCannotWrite
        expr: logmerge_store_has_write_error == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is full, failing or hung. Free space, replace it, or drain the store."}
      - alert: LogmergeNodeDown
        expr: up{job="logmerge"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: LogmergeLowSpace
        expr: max(logmerge_space_available_bytes) < 0.1 * max(logmerge_space_capacity_bytes)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Less than 10% of the space is available. Delete files or snapshots, or add a store."}
      - alert: LogmergeBacklogTrees
        expr: max(logmerge_backlog_trees / logmerge_backlog_hard_trees) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The backlog exceeds half of backlog_hard_trees. Start more workers."}
      - alert: LogmergeBacklogBytes
        expr: max(logmerge_backlog_bytes / logmerge_backlog_hard_bytes) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The backlog exceeds half of backlog_hard_bytes. Start more workers."}
      - alert: LogmergeMergeStalled
        expr: max(logmerge_backlog_oldest_commit_seconds) > 600
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Merging is paused or stalled. Run logmerge status."}
      - alert: LogmergeDiskErrors
        expr: increase(logmerge_store_disk_errors_total[1h]) + increase(logmerge_store_corrupt_blocks_total[1h]) > 0
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is failing. Replace it."}
      - alert: LogmergeClientFenced
        expr: increase(logmerge_client_fences_total[1h]) > 0
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} was fenced, and other nodes may have waited for it. Check its network and load."}
      - alert: LogmergeUserRefused
        expr: logmerge_refused_uids == 1
        for: 0m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses the changes of uid {{ $labels.uid }} ({{ $labels.reason }}). Stop that user's jobs there, and run logmerge resume."}
      # The lease delays these two by 10 s. Without a leader, LogmergeNoLeader replaces the alerts of all mounts.
      - alert: LogmergeClientSilent
        expr: max(logmerge_cluster_silent_clients) > 0
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "Some clients do not renew their leases. Run logmerge status, which names them."}
      - alert: LogmergeMountCannotServe
        expr: logmerge_mount_outage == 1 unless on () max(logmerge_server_is_leader) == 0
        for: 0m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot serve ({{ $labels.reason }}). Run logmerge status MOUNT_POINT there."}
      - alert: LogmergeMountErrors
        expr: increase(logmerge_mount_errors_total{errno="EIO"}[10m]) > 0
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "Calls on {{ $labels.instance }} have failed with EIO. Read the mount's log."}
      - alert: LogmergeMountSlow
        expr: histogram_quantile(0.99, rate(logmerge_mount_operation_seconds_bucket[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "1% of the requests on {{ $labels.instance }} take over 1 s. Run logmerge top --sort latency."}
      - alert: LogmergeQuotaNearLimit
        expr: max by (id, resource) (logmerge_quota_used_percent) >= 90
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.id }} uses {{ $value }}% of its limit on {{ $labels.resource }}. Run logmerge quota list."}
