# Example Prometheus rules. guides/monitoring.md describes the metrics, and reference/cli.md the commands.
groups:
  - name: surety
    rules:
      # Every other paging rule needs a node that answers. This one also fires if the targets vanish.
      - alert: SuretyClusterDown
        expr: absent(up{job="surety"} == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No node answers, so no event is stored and no effect is sent.
      - alert: SuretyOutcomeUnknown
        expr: max by (provider) (surety_provider_outcome_unknown) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.provider }} has unknown outcomes. Run: surety obligations list --state outcome_unknown"
      - alert: SuretyProcessorParked
        expr: max(surety_parked_hosts) > 0
        labels: {severity: page}
        annotations:
          summary: "A processor is parked at an event. Run: surety processors failures"
      - alert: SuretyEventsPassedOver
        expr: max(surety_undeclared_events) > min_over_time(max(surety_undeclared_events)[1h:1m])
        labels: {severity: page}
        annotations:
          summary: "A deploy passed over events. Their streams have skip_undeclared actions"
      - alert: SuretyPartitionUnavailable
        expr: min(surety_unavailable_partitions) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Some streams refuse appends. Run: surety cluster status"
      - alert: SuretyDisksUnconfirmed
        expr: max(surety_disks_unconfirmed) > 0
        labels: {severity: page}
        annotations:
          summary: "Every provider is paused after a reboot of most nodes. Run: surety cluster status"
      - alert: SuretyArchiveLagging
        expr: max(surety_archive_lag_seconds) > 10
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Uploads to the archive are behind, so effects wait. Run: surety archive status"
      - alert: SuretyArchiveSnapshotOld
        expr: max(surety_archive_snapshot_age_seconds) > 12 * 3600
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "A base snapshot is overdue, so a restore takes longer. Run: surety archive status"
      - alert: SuretyArchiveNotExact
        expr: max(surety_archive_enabled) > max(surety_archive_exact)
        for: 1h
        labels: {severity: page}
        annotations:
          summary: "The archive has not finished starting. Run: surety archive status"
      - alert: SuretyRestoreUnconfirmed
        expr: max(surety_restore_unconfirmed) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "A restored cluster waits for its declaration. Run: surety archive status"
      - alert: SuretyNoWorker
        expr: max(surety_node_workers) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No worker is connected, so no event is processed.
      - alert: SuretyProviderFailing
        expr: max by (provider) (surety_provider_breaker_open + surety_provider_misconfigured_accounts) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.provider }} is down or rejects its credentials. Run: surety providers list"
      - alert: SuretyObligationsBlocked
        expr: max by (provider) (surety_provider_refused + surety_provider_outdated_settings) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.provider }} refuses obligations, or their settings are outdated. Run: surety obligations list"
      - alert: SuretyTargetsFailing
        expr: max by (provider) (surety_provider_failing_targets) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Some targets of {{ $labels.provider }} keep failing. Run: surety obligations list"
      - alert: SuretyNodeDown
        expr: up{job="surety"} == 0 or surety_node_ready == 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."
      - alert: SuretyNodeSick
        expr: surety_node_sick == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is sick and leads nothing. For the reason, run: surety cluster status"
      - alert: SuretyZoneHoldsMajority
        expr: max by (zone) (surety_zone_majority_groups) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The loss of zone {{ $labels.zone }} would stop {{ $value }} groups. Run: surety cluster status"
      - alert: SuretyUnderReplicated
        expr: max(surety_under_replicated_groups) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups lack a replica. Add a node or disk space."
      - alert: SuretyDiskFull
        expr: surety_node_disk_full == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} needs disk space. A second full disk stops appends."
      - alert: SuretyDiskDamaged
        expr: surety_node_damaged_replicas > 0 or increase(surety_node_replica_rebuilds_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged data. Check its disk, and run: surety cluster status"
      - alert: SuretyBacklogSlow
        expr: |
          max by (provider) (min_over_time(surety_provider_open[10m]))
            > 600 * max by (provider) (
              rate(surety_provider_fulfilled_total[10m]) + rate(surety_provider_failed_total[10m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The backlog of {{ $labels.provider }} needs more than 10 minutes at the current rate."
      - alert: SuretyRequestsRefused
        expr: sum(rate(surety_http_requests_seconds_count{route=~"/v1/.*", status=~"429|5.."}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Nodes refuse more than one request a second.
      - alert: SuretyClockWrong
        expr: abs(surety_node_clock_offset_seconds) > 1 or surety_node_clock_uncertainty_seconds > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} differs from another node's. Run: surety cluster status"
      - alert: SuretyObligationOld
        expr: max by (provider) (surety_provider_oldest_open_age_seconds) > 900
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "An obligation of {{ $labels.provider }} has been open for over 15 minutes. Run: surety obligations list"
      - alert: SuretyEffectsSlow
        expr: histogram_quantile(0.99, max by (provider, le) (rate(surety_provider_effect_latency_seconds_bucket[5m]))) > 60
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the effects of {{ $labels.provider }} take over a minute. Run: surety providers list"
      - alert: SuretyObligationsExpiring
        expr: max by (provider) (increase(surety_provider_missed_deadline_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Obligations of {{ $labels.provider }} have passed their TTL. Run: surety outcomes --reason deadline"
      - alert: SuretyCleanupFailing
        expr: max by (provider) (surety_provider_failing_cleanup) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Cleanup calls to {{ $labels.provider }} fail, so it retains objects. Check the permissions of its credentials."
      - alert: SuretyProcessorLagging
        expr: max by (processor) (surety_processor_lag_seconds) > 60
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.processor }} is over a minute behind. Run: surety cluster status"
      - alert: SuretyProcessorWithoutWorker
        expr: max by (processor) (surety_processor_workers) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "No worker runs {{ $labels.processor }}."
      - alert: SuretyDiskFilling
        expr: predict_linear(surety_node_disk_free_bytes[6h], 86400) < 0 or surety_node_disk_free_bytes < 5 * 2^30
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 5 GiB of disk space, or fills it within a day."
      - alert: SuretyCertificateExpiring
        expr: surety_node_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 30 days. Renew it. The node needs no restart."
