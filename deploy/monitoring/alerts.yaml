# Prometheus rules for the memory budget. etcd's standard alerts cover leaders, latency and disk space.
groups:
  - name: levee
    rules:
      - alert: LeveeMemoryNearBudget
        # The cgroup's figures are left out: they include the other processes of a shared cgroup.
        expr: levee_memory_anonymous_bytes / levee_memory_budget_bytes > 0.85
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory budget."
          description: Shedding should keep it lower. Raise the budget, and report this as a bug.
      - alert: LeveeMemoryShedding
        expr: avg_over_time(levee_memory_shedding[5m]) > 0.2
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} sheds load to stay in its memory budget."
          description: Find the full pools with `levee status`. Raise the budget, or add read replicas.
      - alert: LeveeMemoryPressure
        expr: avg_over_time(levee_memory_thrashing[5m]) > 0.1
        labels:
          severity: critical
        annotations:
          summary: "The kernel evicts pages that {{ $labels.instance }} uses."
          description: Its cgroup or its machine lacks memory. Raise the limit, or move other processes away.
      - alert: LeveeMemoryBudgetReduced
        expr: levee_memory_usable_bytes / levee_memory_budget_bytes < 0.9
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} can use only {{ $value | humanizePercentage }} of its memory budget."
          description: Other processes or memory pressure take the rest. Give the member a limit of its own, or set a --memory-budget that fits beside them.
      - alert: LeveeMemoryLimitUnknown
        expr: levee_memory_budget_unconfirmed == 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} sees no memory limit, and has no --memory-budget."
          description: It is killed under load if a parent cgroup or the machine has less than its budget. Set either.
      - alert: LeveeRequestsRefused
        expr: rate(levee_pool_refusals_total[2m]) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} keeps refusing requests, because the pool {{ $labels.pool }} is full."
          description: Find the client that fills the pool with `levee top --sort memory`, or raise the budget.
      - alert: LeveeDeadlinesUnreachable
        expr: rate(levee_admission_refusals_total[2m]) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} keeps refusing requests, because the queue {{ $labels.gate }} would outlast their deadlines."
          description: Find the busiest client with `levee top`, or add capacity.
      - alert: LeveePoolNearlyFull
        # Refusals start at 75%. The other pools make requests wait, and are full in every storm.
        expr: levee_pool_used_bytes{pool=~"connections|watchers|.*_streams"} / levee_pool_limit_bytes > 0.7
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "The pool {{ $labels.pool }} of {{ $labels.instance }} is {{ $value | humanizePercentage }} full."
          description: It has no room for the clients of a failed member. Raise the budget, or add read replicas.
      - alert: LeveeListsQueued
        expr: levee_list_queued > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "Lists have waited for admission on {{ $labels.instance }} for 10 minutes."
          description: Look for clients that list in a loop with `levee top --sort lists`, or add read replicas.
      - alert: LeveeWatchersEvicted
        expr: increase(levee_watch_evictions_total[10m]) > 0
        labels:
          severity: info
        annotations:
          summary: "{{ $labels.instance }} has evicted watch streams as {{ $labels.reason }}."
          description: A client reads its events too slowly. The log and `levee top --sort lag` name it.
      - alert: LeveeLogRetainedForMember
        expr: max without (instance, pod) (levee_log_retained_bytes) > 1024 ^ 3
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "The member {{ $labels.member }} holds back {{ $value | humanize1024 }}B of log."
          description: It is stopped or slow. Start it, or remove it from the cluster.
      - alert: LeveeMemberNeedsSnapshot
        expr: max without (instance, pod) (levee_member_needs_snapshot) == 1
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "The member {{ $labels.member }} has needed a snapshot for 15 minutes."
          description: Check that it runs and has free disk space, and read the leader's log.
      - alert: LeveeMemberNotVerified
        expr: levee_disk_verified == 0
        for: 10m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has not recovered since its start, and does not vote."
          description: "`levee status` says what it waits for."
      - alert: LeveeDiskNearlyFull
        expr: levee_disk_space_state > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has deleted its disk reserve, and stops replicating when that is used up."
          description: Add disk space, or delete keys and compact.
      - alert: LeveeCertificateExpiring
        # A lower threshold suits certificates that are renewed every few days.
        expr: levee_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "The --{{ $labels.flag }} of {{ $labels.instance }} expires within 14 days, or cannot be read."
          description: Replace the file. The member uses the new one without a restart.
      - alert: LeveeCorruptFile
        expr: levee_snapshot_corrupt_files_total > 0
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has found a corrupt file while it sent a snapshot or a backup."
          description: Once all other members serve, stop it, empty its data directory and start it again.
      - alert: LeveeStateDisputed
        expr: levee_state_hash_disputed == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} reports that the voters have different data, and that no majority agrees."
          description: Start the stopped voters with their data directories, so that a majority decides.
      - alert: LeveeStoredDataMismatch
        expr: levee_stored_data_mismatch == 1
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has found that the voters store different keys or values, and that no majority agrees."
          description: Start the stopped voters. If all run, compare their backups, and replace the data directory of the wrong one.
      - alert: LeveeRestoreIncomplete
        expr: max by (job) (levee_restore_incomplete) == 1
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "The restore of {{ $labels.job }} is not complete, so an unrelated cluster that dials one of its addresses can suspend it."
          description: Once the data from before the restore is deleted, restart one member with --complete-restore.
      - alert: LeveeBackupBehind
        # The range covers the failed scrapes of a command that keeps restarting. LeveeBackupStopped covers longer intervals.
        expr: last_over_time(levee_backup_age_seconds[5m]) > 60
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "The archive of {{ $labels.instance }} lacks the writes of the last {{ $value | humanizeDuration }}."
          description: Read the log of `levee backup`. It continues without a gap until the cluster compacts those writes.
      - alert: LeveeBackupStopped
        # Only the job's name shows a command that has never run, or not for a day.
        expr: count by (job) (last_over_time(levee_backup_age_seconds[1d]) or up{job=~".*levee.*backup.*"}) unless count by (job) (levee_backup_age_seconds)
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "The backup of {{ $labels.job }} has stopped."
          description: Read the log of `levee backup`, and start it again.
      - alert: LeveeBackupGap
        expr: time() - (max_over_time(levee_backup_gap_timestamp_seconds[1h]) > 0) < 3600
        labels:
          severity: warning
        annotations:
          summary: "The archive of {{ $labels.instance }} has a new gap."
          description: The cluster was compacted, restored or rebooted from one disk, or another program deleted objects. `levee backup verify` prints what can be restored.
      - alert: LeveeBackupFailing
        # The retries of a snapshot are up to --snapshot-interval apart.
        expr: increase(levee_backup_errors_total[2h]) > 3
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} keeps failing to store or to delete objects."
          description: Read the log of `levee backup`. Without new snapshots, restores get slower and the archive grows.
