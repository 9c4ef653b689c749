# For `promtool test rules`. Each paging rule has a case.
rule_files: [../../../../docs/alerts.yaml]
tests:
  - name: every node is down
    interval: 1m
    input_series:
      - {series: 'up{job="surety", instance="n1"}', values: 1x4 0x9}
      - {series: 'up{job="surety", instance="n2"}', values: 1x4 0x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: SuretyClusterDown}
      - eval_time: 7m
        alertname: SuretyClusterDown
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No node answers, so no event is stored and no effect is sent."}
  - name: the scrape targets vanish
    interval: 1m
    input_series:
      - {series: 'up{job="surety", instance="n1"}', values: 1x4 stale}
      - {series: 'up{job="surety", instance="n2"}', values: 1x4 stale}
    alert_rule_test:
      - {eval_time: 4m, alertname: SuretyClusterDown}
      - eval_time: 7m
        alertname: SuretyClusterDown
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No node answers, so no event is stored and no effect is sent."}
  - name: one node still answers
    interval: 1m
    input_series:
      - {series: 'up{job="surety", instance="n1"}', values: 1x9}
      - {series: 'up{job="surety", instance="n2"}', values: 0x9}
    alert_rule_test:
      - {eval_time: 9m, alertname: SuretyClusterDown}
  - name: events are passed over in the first hour of the series
    interval: 1m
    input_series:
      - {series: 'surety_undeclared_events{job="surety", instance="n1"}', values: 0x4 3x99}
    alert_rule_test:
      - {eval_time: 4m, alertname: SuretyEventsPassedOver}
      - {eval_time: 70m, alertname: SuretyEventsPassedOver}
      - eval_time: 6m
        alertname: SuretyEventsPassedOver
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "A deploy passed over events. Their streams have skip_undeclared actions"}
  - name: a restarted node has a partial count
    interval: 1m
    input_series:
      - {series: 'surety_undeclared_events{job="surety", instance="n1"}', values: 9x19}
      - {series: 'surety_undeclared_events{job="surety", instance="n2"}', values: 9x4 2 9x13}
    alert_rule_test:
      - {eval_time: 15m, alertname: SuretyEventsPassedOver}
  - name: an outcome is unknown
    interval: 1m
    input_series:
      - {series: 'surety_provider_outcome_unknown{job="surety", instance="n1", provider="payments"}', values: 0 0 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: SuretyOutcomeUnknown}
      - eval_time: 2m
        alertname: SuretyOutcomeUnknown
        exp_alerts:
          - exp_labels: {severity: page, provider: payments}
            exp_annotations: {summary: "payments has unknown outcomes. Run: surety obligations list --state outcome_unknown"}
  - name: a stream parks
    interval: 1m
    input_series:
      - {series: 'surety_parked_hosts{job="surety", instance="n1"}', values: 0 0 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: SuretyProcessorParked}
      - eval_time: 2m
        alertname: SuretyProcessorParked
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "A processor is parked at an event. Run: surety processors failures"}
  - name: a partition answers no node
    interval: 1m
    input_series:
      - {series: 'surety_unavailable_partitions{job="surety", instance="n1"}', values: 1x9}
      - {series: 'surety_unavailable_partitions{job="surety", instance="n2"}', values: 0x4 1x4}
    alert_rule_test:
      - {eval_time: 4m, alertname: SuretyPartitionUnavailable}
      - eval_time: 7m
        alertname: SuretyPartitionUnavailable
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Some streams refuse appends. Run: surety cluster status"}
  - name: the disks are unconfirmed
    interval: 1m
    input_series:
      - {series: 'surety_disks_unconfirmed{job="surety", instance="n1"}', values: 0 0 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: SuretyDisksUnconfirmed}
      - eval_time: 2m
        alertname: SuretyDisksUnconfirmed
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Every provider is paused after a reboot of most nodes. Run: surety cluster status"}
  - name: uploads fall behind
    interval: 1m
    input_series:
      - {series: 'surety_archive_lag_seconds{job="surety", instance="n1"}', values: 0 20 0 0 60+60x5}
    alert_rule_test:
      - {eval_time: 3m, alertname: SuretyArchiveLagging}
      - eval_time: 6m
        alertname: SuretyArchiveLagging
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Uploads to the archive are behind, so effects wait. Run: surety archive status"}
  - name: a base snapshot is overdue
    interval: 1m
    input_series:
      - {series: 'surety_archive_snapshot_age_seconds{job="surety", instance="n1"}', values: 43000+60x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: SuretyArchiveSnapshotOld}
      - eval_time: 20m
        alertname: SuretyArchiveSnapshotOld
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "A base snapshot is overdue, so a restore takes longer. Run: surety archive status"}
  - name: the archive never becomes exact
    interval: 1m
    input_series:
      - {series: 'surety_archive_enabled{job="surety", instance="n1"}', values: 1x70}
      - {series: 'surety_archive_exact{job="surety", instance="n1"}', values: 0x70}
    alert_rule_test:
      - {eval_time: 30m, alertname: SuretyArchiveNotExact}
      - eval_time: 65m
        alertname: SuretyArchiveNotExact
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The archive has not finished starting. Run: surety archive status"}
  - name: a restore is not confirmed
    interval: 1m
    input_series:
      - {series: 'surety_restore_unconfirmed{job="surety", instance="n1"}', values: 1x20}
    alert_rule_test:
      - {eval_time: 5m, alertname: SuretyRestoreUnconfirmed}
      - eval_time: 12m
        alertname: SuretyRestoreUnconfirmed
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "A restored cluster waits for its declaration. Run: surety archive status"}
  - name: the workers do not return from a deploy
    interval: 1m
    input_series:
      - {series: 'surety_node_workers{job="surety", instance="n1"}', values: 2 0 2 2 0x5}
    alert_rule_test:
      - {eval_time: 3m, alertname: SuretyNoWorker}
      - eval_time: 7m
        alertname: SuretyNoWorker
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No worker is connected, so no event is processed."}
  - name: a provider is down
    interval: 1m
    input_series:
      - {series: 'surety_provider_breaker_open{job="surety", instance="n1", provider="payments"}', values: 1x9}
      - {series: 'surety_provider_misconfigured_accounts{job="surety", instance="n1", provider="payments"}', values: 0x9}
    alert_rule_test:
      - {eval_time: 3m, alertname: SuretyProviderFailing}
      - eval_time: 6m
        alertname: SuretyProviderFailing
        exp_alerts:
          - exp_labels: {severity: page, provider: payments}
            exp_annotations: {summary: "payments is down or rejects its credentials. Run: surety providers list"}
  - name: a provider refuses obligations
    interval: 1m
    input_series:
      - {series: 'surety_provider_refused{job="surety", instance="n1", provider="payments"}', values: 2x19}
      - {series: 'surety_provider_outdated_settings{job="surety", instance="n1", provider="payments"}', values: 0x19}
    alert_rule_test:
      - {eval_time: 5m, alertname: SuretyObligationsBlocked}
      - eval_time: 12m
        alertname: SuretyObligationsBlocked
        exp_alerts:
          - exp_labels: {severity: page, provider: payments}
            exp_annotations: {summary: "payments refuses obligations, or their settings are outdated. Run: surety obligations list"}
  - name: a disk is full
    interval: 1m
    input_series:
      - {series: 'surety_node_disk_full{job="surety", instance="n1"}', values: 0 0 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: SuretyDiskFull}
      - eval_time: 2m
        alertname: SuretyDiskFull
        exp_alerts:
          - exp_labels: {severity: page, job: surety, instance: n1}
            exp_annotations: {summary: "n1 needs disk space. A second full disk stops appends."}
  - name: a processor lags
    interval: 1m
    input_series:
      - {series: 'surety_processor_lag_seconds{job="surety", instance="n1", processor="billing"}', values: 0+60x9}
    alert_rule_test:
      - {eval_time: 2m, alertname: SuretyProcessorLagging}
      - eval_time: 5m
        alertname: SuretyProcessorLagging
        exp_alerts:
          - exp_labels: {severity: page, processor: billing}
            exp_annotations: {summary: "billing is over a minute behind. Run: surety cluster status"}
