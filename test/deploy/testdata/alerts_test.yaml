# For `promtool test rules`. Member a has every problem, and member b is in a storm that it handles.
rule_files:
  - ../../../deploy/monitoring/alerts.yaml
tests:
  - interval: 1m
    input_series:
      - {series: 'levee_memory_budget_bytes{instance="a"}', values: 100x20}
      - {series: 'levee_memory_budget_bytes{instance="b"}', values: 100x20}
      - {series: 'levee_memory_anonymous_bytes{instance="a"}', values: 90x20}
      - {series: 'levee_memory_anonymous_bytes{instance="b"}', values: 75x20}
      - {series: 'levee_memory_shedding{instance="a"}', values: 1x20}
      - {series: 'levee_memory_shedding{instance="b"}', values: 0x20}
      - {series: 'levee_memory_thrashing{instance="a"}', values: 0x16 1 0 1 0}
      - {series: 'levee_memory_thrashing{instance="b"}', values: 0x20}
      - {series: 'levee_memory_usable_bytes{instance="a"}', values: 60x20}
      - {series: 'levee_memory_usable_bytes{instance="b"}', values: 100x17 60 60 60}
      - {series: 'levee_memory_budget_unconfirmed{instance="a"}', values: 1x20}
      - {series: 'levee_memory_budget_unconfirmed{instance="b"}', values: 0x20}
      - {series: 'levee_admission_refusals_total{instance="a",gate="write"}', values: 0+5x20}
      - {series: 'levee_admission_refusals_total{instance="b",gate="write"}', values: 0x17 9 9 9}
      - {series: 'levee_pool_refusals_total{instance="a",pool="read_streams"}', values: 0+5x20}
      - {series: 'levee_pool_refusals_total{instance="b",pool="read_streams"}', values: 0x17 9 9 9}
      - {series: 'levee_pool_limit_bytes{instance="a",pool="watch_streams"}', values: 100x20}
      - {series: 'levee_pool_used_bytes{instance="a",pool="watch_streams"}', values: 74x20}
      - {series: 'levee_pool_limit_bytes{instance="b",pool="list_send"}', values: 100x20}
      - {series: 'levee_pool_used_bytes{instance="b",pool="list_send"}', values: 100x20}
      - {series: 'levee_list_queued{instance="a"}', values: 3x20}
      - {series: 'levee_list_queued{instance="b"}', values: 0x17 50 50 50}
      - {series: 'levee_watch_evictions_total{instance="a",reason="stalled"}', values: 0x17 1 1 1}
      - {series: 'levee_watch_evictions_total{instance="b",reason="stalled"}', values: 4x20}
      - {series: 'levee_log_retained_bytes{instance="b",member="a"}', values: 2000000000x20}
      - {series: 'levee_log_retained_bytes{instance="c",member="a"}', values: 2000000000x20}
      - {series: 'levee_log_retained_bytes{instance="c",member="b"}', values: 67108864x20}
      - {series: 'levee_member_needs_snapshot{instance="c",member="a"}', values: 1x20}
      - {series: 'levee_member_needs_snapshot{instance="c",member="b"}', values: 0x20}
      - {series: 'levee_certificate_expiry_timestamp_seconds{instance="a",flag="cert-file"}', values: 1000000x20}
      - {series: 'levee_certificate_expiry_timestamp_seconds{instance="b",flag="cert-file"}', values: 2000000x18 0 2000000}
      - {series: 'levee_disk_verified{instance="a"}', values: 0x20}
      - {series: 'levee_disk_verified{instance="b"}', values: 1x20}
      - {series: 'levee_snapshot_corrupt_files_total{instance="a"}', values: 1x20}
      - {series: 'levee_snapshot_corrupt_files_total{instance="b"}', values: 0x20}
      - {series: 'levee_stored_data_mismatch{instance="a"}', values: 1x20}
      - {series: 'levee_stored_data_mismatch{instance="b"}', values: 0x20}
      - {series: 'levee_restore_incomplete{instance="a",job="a"}', values: 1x20}
      - {series: 'levee_restore_incomplete{instance="b",job="b"}', values: 1x17 0 0 0}
      - {series: 'levee_state_hash_disputed{instance="a"}', values: 1x20}
      - {series: 'levee_state_hash_disputed{instance="b"}', values: 0x20}
      - {series: 'levee_backup_age_seconds{instance="a",job="a"}', values: 0+60x20}
      - {series: 'levee_backup_age_seconds{instance="b",job="b"}', values: 3x20}
      - {series: 'levee_backup_age_seconds{instance="replaced",job="b"}', values: 3x5 stale}
      - {series: 'levee_backup_age_seconds{instance="c",job="stopped"}', values: 3x5 stale}
      - {series: 'levee_backup_age_seconds{instance="restarting",job="restarting"}', values: 90 90 stale 90 90 stale 90 90 stale 90 90 stale 90 90 stale 90 90 stale 90 90 90}
      - {series: 'levee_backup_gap_timestamp_seconds{instance="a"}', values: 60x20}
      - {series: 'levee_backup_gap_timestamp_seconds{instance="b"}', values: 0x20}
      - {series: 'levee_backup_errors_total{instance="a"}', values: 0+1x20}
      - {series: 'levee_backup_errors_total{instance="b"}', values: 0x17 1 1 1}
    promql_expr_test:
      - expr: count by (alertname, instance, member) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LeveeMemoryNearBudget",instance="a"}', value: 1}
          - {labels: '{alertname="LeveeMemoryShedding",instance="a"}', value: 1}
          - {labels: '{alertname="LeveeMemoryPressure",instance="a"}', value: 1}
          - {labels: '{alertname="LeveeMemoryBudgetReduced",instance="a"}', value: 1}
          - {labels: '{alertname="LeveeMemoryLimitUnknown",instance="a"}', value: 1}
          - {labels: '{alertname="LeveeCertificateExpiring",instance="a"}', value: 1}
          - {labels: '{alertname="LeveeRequestsRefused",instance="a"}', value: 1}
          - {labels: '{alertname="LeveeDeadlinesUnreachable",instance="a"}', value: 1}
          - {labels: '{alertname="LeveePoolNearlyFull",instance="a"}', value: 1}
          - {labels: '{alertname="LeveeListsQueued",instance="a"}', value: 1}
          - {labels: '{alertname="LeveeWatchersEvicted",instance="a"}', value: 1}
          - {labels: '{alertname="LeveeLogRetainedForMember",member="a"}', value: 1}
          - {labels: '{alertname="LeveeMemberNeedsSnapshot",member="a"}', value: 1}
          - {labels: '{alertname="LeveeMemberNotVerified",instance="a"}', value: 1}
          - {labels: '{alertname="LeveeStoredDataMismatch",instance="a"}', value: 1}
          - {labels: '{alertname="LeveeRestoreIncomplete"}', value: 1}
          - {labels: '{alertname="LeveeStateDisputed",instance="a"}', value: 1}
          - {labels: '{alertname="LeveeCorruptFile",instance="a"}', value: 1}
          - {labels: '{alertname="LeveeBackupBehind",instance="a"}', value: 1}
          - {labels: '{alertname="LeveeBackupBehind",instance="restarting"}', value: 1}
          - {labels: '{alertname="LeveeBackupGap",instance="a"}', value: 1}
          - {labels: '{alertname="LeveeBackupStopped"}', value: 1}
          - {labels: '{alertname="LeveeBackupFailing",instance="a"}', value: 1}
  # Each job is one way in which an archive stops or gets a gap, except for the two healthy ones.
  - interval: 1m
    input_series:
      - {series: 'levee_backup_age_seconds{job="no-first-snapshot"}', values: Inf+0x20}
      - {series: 'levee_backup_age_seconds{job="unreachable-cluster-or-archive"}', values: 3x10 63+60x9}
      - {series: 'levee_backup_age_seconds{job="rarely-scraped"}', values: 90 stale _ _ 90 stale _ _ 90 stale _ _ 90 stale _ _ 90 stale _ _ 90}
      - {series: 'levee_backup_age_seconds{job="exited"}', values: 3x10 stale}
      - {series: 'up{job="levee-backup-never-started"}', values: 0x20}
      - {series: 'levee_backup_gap_timestamp_seconds{job="gap-before-an-exit"}', values: 0x5 360 stale}
      - {series: 'levee_backup_errors_total{job="failing-snapshots"}', values: 0 1 2 0 1 2x15}
      - {series: 'up{job="levee-backup-healthy"}', values: 1x20}
      - {series: 'levee_backup_age_seconds{job="levee-backup-healthy"}', values: Inf 3x19}
      - {series: 'levee_backup_age_seconds{job="healthy-after-a-restart"}', values: 3x12 stale _ 130 3x4}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LeveeBackupBehind",job="no-first-snapshot"}', value: 1}
          - {labels: '{alertname="LeveeBackupBehind",job="unreachable-cluster-or-archive"}', value: 1}
          - {labels: '{alertname="LeveeBackupBehind",job="rarely-scraped"}', value: 1}
          - {labels: '{alertname="LeveeBackupStopped",job="exited"}', value: 1}
          - {labels: '{alertname="LeveeBackupStopped",job="levee-backup-never-started"}', value: 1}
          - {labels: '{alertname="LeveeBackupGap",job="gap-before-an-exit"}', value: 1}
          - {labels: '{alertname="LeveeBackupFailing",job="failing-snapshots"}', value: 1}
