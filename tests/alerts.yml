# Unit tests of the alert rules, for `promtool test rules`.
rule_files: [../packaging/alerts.yml]
evaluation_interval: 15s
tests:
  - name: a mount that is cut off from 20 s to 60 s starts both alerts, which then end
    interval: 15s
    input_series:
      - {series: 'logmerge_server_is_leader{instance="a"}', values: 1x6}
      - {series: 'logmerge_cluster_silent_clients{instance="a"}', values: 0 0 0 1 0 0 0}
      - {series: 'logmerge_mount_outage{instance="node", reason="disconnected"}', values: 0 0 0 1 0 0 0}
    alert_rule_test:
      - eval_time: 45s
        alertname: LogmergeClientSilent
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Some clients do not renew their leases. Run logmerge status, which names them."}
      - eval_time: 45s
        alertname: LogmergeMountCannotServe
        exp_alerts:
          - exp_labels: {severity: critical, instance: node, reason: disconnected}
            exp_annotations: {summary: "node cannot serve (disconnected). Run logmerge status MOUNT_POINT there."}
      - {eval_time: 75s, alertname: LogmergeClientSilent}
      - {eval_time: 75s, alertname: LogmergeMountCannotServe}

  - name: a cluster without a leader starts no alert for each mount
    interval: 15s
    input_series:
      - {series: 'logmerge_server_is_leader{instance="a"}', values: 0x6}
      - {series: 'logmerge_mount_outage{instance="node", reason="disconnected"}', values: 1x6}
    alert_rule_test:
      - {eval_time: 75s, alertname: LogmergeMountCannotServe}
      - eval_time: 75s
        alertname: LogmergeNoLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No server is the leader. Run logmerge status."}

  - name: only the mount with EIO and slow requests starts alerts
    interval: 1m
    input_series:
      - {series: 'logmerge_mount_errors_total{instance="failing", errno="EIO"}', values: 0+1x20}
      - {series: 'logmerge_mount_errors_total{instance="full", errno="ENOSPC"}', values: 0+1x20}
      - {series: 'logmerge_mount_operation_seconds_bucket{instance="failing", le="0.524288"}', values: 0+90x20}
      - {series: 'logmerge_mount_operation_seconds_bucket{instance="failing", le="4.194304"}', values: 0+100x20}
      - {series: 'logmerge_mount_operation_seconds_bucket{instance="failing", le="+Inf"}', values: 0+100x20}
      - {series: 'logmerge_mount_operation_seconds_bucket{instance="full", le="0.524288"}', values: 0+100x20}
      - {series: 'logmerge_mount_operation_seconds_bucket{instance="full", le="+Inf"}', values: 0+100x20}
    alert_rule_test:
      - eval_time: 15m
        alertname: LogmergeMountErrors
        exp_alerts:
          - exp_labels: {severity: warning, instance: failing, errno: EIO}
            exp_annotations: {summary: "Calls on failing have failed with EIO. Read the mount's log."}
      - eval_time: 15m
        alertname: LogmergeMountSlow
        exp_alerts:
          - exp_labels: {severity: warning, instance: failing}
            exp_annotations: {summary: "1% of the requests on failing take over 1 s. Run logmerge top --sort latency."}

  - name: an id near its limit starts one alert, which a failover does not restart
    interval: 1m
    input_series:
      - {series: 'logmerge_quota_used_percent{instance="a", id="user 1000", resource="bytes"}', values: 95x3 stale}
      - {series: 'logmerge_quota_used_percent{instance="b", id="user 1000", resource="bytes"}', values: _x4 96x3}
      - {series: 'logmerge_quota_used_percent{instance="b", id="project 1", resource="inodes"}', values: 89x7}
    alert_rule_test:
      - eval_time: 6m
        alertname: LogmergeQuotaNearLimit
        exp_alerts:
          - exp_labels: {severity: warning, id: user 1000, resource: bytes}
            exp_annotations: {summary: "user 1000 uses 96% of its limit on bytes. Run logmerge quota list."}
