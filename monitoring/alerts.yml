# Each alert has an entry of the same name in docs/operations/runbook.md. Cluster-wide alerts aggregate over
# the replicas, so that a failover neither repeats nor resets them.
groups:
  - name: tfb-before-drops
    rules:
      # The share of free slots excludes the start of a run, when nothing is released yet.
      - alert: TfbFarmFillingUp
        expr: |
          min by (cluster) (
            tfb_farm_free_slots / ((tfb_save_rate_hz - tfb_release_rate_hz) > 0) and tfb_farm_free_slots / tfb_farm_slots < 0.7
            or tfb_run_free_slots / (tfb_run_fill_rate_hz > 0) and tfb_run_free_slots / tfb_run_slots < 0.7
          ) < 30
        for: 2s
        labels: {severity: critical}
        annotations:
          summary: 'Every slot is in use in {{ $value | printf "%.0f" }} s'
      - alert: TfbFreeSlotsLow
        expr: min by (cluster) (tfb_farm_free_slots / tfb_farm_slots or tfb_run_free_slots / tfb_run_slots) < 0.25
        for: 2s
        labels: {severity: critical}
        annotations:
          summary: '{{ $value | humanizePercentage }} of the slots are free'
      - alert: TfbCapacityMarginLow
        expr: max by (cluster) (tfb_frame_rate_hz / tfb_farm_capacity_hz or tfb_run_frame_rate_hz / tfb_run_capacity_hz) > 0.95
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: 'The frame rate is {{ $value | humanizePercentage }} of the ready capacity'
      - alert: TfbUtilisationHigh
        expr: max by (cluster) (avg_over_time((tfb_farm_utilisation_ratio >= 0)[30s:1s])) > 0.95
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: 'The frame rate is {{ $value | humanizePercentage }} of the measured capacity'
      - alert: TfbDeadlineMarginLow
        expr: max by (cluster) (max_over_time(tfb_max_frame_age_seconds[15s]) / tfb_drop_age_seconds) > 0.6
        labels: {severity: warning}
        annotations:
          summary: 'A frame used {{ $value | humanizePercentage }} of its time'
      - alert: TfbSenderBufferFilling
        expr: |
          tfb_sender_held_bytes / tfb_sender_buffer_bytes > 0.6
          or tfb_sender_held_pieces / tfb_sender_held_pieces_limit > 0.6
        labels: {severity: critical}
        annotations:
          summary: 'The buffer of {{ $labels.node }} is {{ $value | humanizePercentage }} full'
      - alert: TfbNoSpareReplica
        expr: min by (cluster) (tfb_tolerated_replica_failures) < 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: One more scheduler failure stops the cluster
      - alert: TfbFrequentElections
        expr: max by (cluster) (changes(tfb_scheduler_term[5m])) > 3
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} elections in 5 minutes'
      - alert: TfbFrequentRetries
        expr: |
          max by (cluster) (rate(tfb_revocations_total[30s]))
          / max by (cluster) (rate(tfb_frames_total{outcome="saved"}[30s])) > 0.01
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: 'Retries are {{ $value | humanizePercentage }} of the saved frames'
      - alert: TfbReceiversDown
        expr: max by (cluster) (tfb_farm_down_receivers) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} receivers are down without a drain'
      - alert: TfbSchedulerDiskLow
        expr: tfb_scheduler_disk_available_bytes < 10e9
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} has {{ $value | humanize }}B of disk space left'
      - alert: TfbWorkersExiting
        expr: increase(tfb_receiver_lost_workers_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: 'A reconstruction worker on {{ $labels.node }} exited with a frame'
      - alert: TfbWorkerHung
        expr: max by (cluster, receiver) (tfb_farm_worker_hung) > 0
        labels: {severity: warning}
        annotations:
          summary: 'A reconstruction worker on {{ $labels.receiver }} is hung'
      - alert: TfbWorkersFailing
        expr: max by (cluster, receiver) (tfb_farm_workers_failing) > 0
        labels: {severity: warning}
        annotations:
          summary: 'The workers on {{ $labels.receiver }} exit on healthy frames'
      - alert: TfbBadInput
        expr: |
          increase(tfb_receiver_checksum_errors_total[5m]) > 0
          or increase(tfb_sender_invalid_descriptors_total[5m]) > 0
          or increase(tfb_malformed_messages_total[5m]) > 0
          or increase(tfb_malformed_data_inputs_total[5m]) > 0
          or increase(tfb_rejected_handshakes_total[5m]) > 100
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} receives corrupt or unauthenticated input'
      - alert: TfbLookupsFailing
        expr: increase(tfb_failed_lookups_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: 'DNS fails or times out for {{ $labels.node }}'
      - alert: TfbConnectionsRefused
        expr: increase(tfb_failed_accepts_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} lacks descriptors or memory for new connections'
      - alert: TfbMetricsMissing
        expr: count by (cluster, role) (up{job=~"tfb-.*"} == 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} {{ $labels.role }} nodes cannot be scraped'

  - name: tfb-losses
    rules:
      - alert: TfbNoLeader
        expr: count by (cluster) (up{role="scheduler"}) unless on (cluster) tfb_scheduler_leader == 1
        for: 3s
        labels: {severity: critical}
        annotations:
          summary: No scheduler leads, so no frame is built
      - alert: TfbSenderDown
        expr: max by (cluster) (tfb_run_down_senders and tfb_run_active == 1) > 0
        for: 1s
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} senders of the run are down'
      - alert: TfbSenderExcluded
        expr: max by (cluster, sender) (tfb_run_excluded_sender{cause="automatic"}) > 0
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.sender }} is excluded automatically, so every frame lacks its piece'
      # Drops lower every sender's fraction, and have their own alert, like a current exclusion.
      - alert: TfbSenderLiveFractionLow
        expr: |
          min by (cluster, sender) (
            tfb_run_sender_live_fraction < on (cluster, node) group_left 0.9 * tfb_run_live_fraction
          ) unless on (cluster, sender) tfb_run_excluded_sender > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.sender }} has a live fraction of {{ $value | humanizePercentage }} in this run'
      # The latest leader's drop counts. The second term keeps them while no scheduler leads.
      - record: cluster_outcome:tfb_all_runs_frames_total:max
        expr: |
          max by (cluster, outcome) (
            tfb_all_runs_frames_total{outcome!="saved"} and on (cluster, node) tfb_scheduler_leader == 1
          ) or cluster_outcome:tfb_all_runs_frames_total:max
      - alert: TfbFramesDropped
        # A restart keeps only the latest drop of each reason, so the second term uses scraped times.
        # The third finds those that no scrape has seen in the counts, which survive a restart.
        expr: |
          min by (cluster, outcome, responsible, attribution) (tfb_last_drop_age_seconds) < 60
          or time() - max by (cluster, outcome, responsible, attribution) (
            max_over_time((timestamp(tfb_last_drop_age_seconds) - tfb_last_drop_age_seconds)[1m:1s])
          ) < 60
          or max_over_time((
            cluster_outcome:tfb_all_runs_frames_total:max > cluster_outcome:tfb_all_runs_frames_total:max offset 1s
            unless on (cluster, outcome) tfb_last_drop_age_seconds
          )[1m:1s])
        labels: {severity: critical}
        annotations:
          summary: 'Frames are dropped as {{ $labels.outcome }}{{ with $labels.responsible }}, because of {{ . }}{{ end }}{{ with $labels.attribution }} ({{ . }}){{ end }}'
      - alert: TfbPiecesDiscarded
        expr: increase(tfb_sender_discarded_pieces_total[1m]) > 0
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.node }} discards pieces as {{ $labels.cause }}'
      # The latest leader's totals. The second term keeps them while no scheduler leads.
      - record: cluster_result:tfb_all_runs_released_frames_total:max
        expr: |
          max by (cluster, result) (
            tfb_all_runs_released_frames_total{result!="reconstructed"}
            and on (cluster, node) tfb_scheduler_leader == 1
          ) or cluster_result:tfb_all_runs_released_frames_total:max
      - alert: TfbFramesNotReconstructed
        # After an outage of over 5 minutes, only the second term has an earlier sample.
        expr: |
          max by (cluster, result) (increase(tfb_all_runs_released_frames_total{result!="reconstructed"}[5m])) > 0
          or cluster_result:tfb_all_runs_released_frames_total:max
          - min_over_time(cluster_result:tfb_all_runs_released_frames_total:max[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: 'Saved frames are recorded as {{ $labels.result }}'
      - alert: TfbFramesUnprotected
        expr: max by (cluster) (tfb_unprotected_frames) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} saved frames have neither a running owner nor a backup'
      - alert: TfbBackupsFailing
        expr: increase(tfb_receiver_backup_write_errors_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} cannot write backups'
      - alert: TfbBackupsUnreadable
        expr: tfb_receiver_unreadable_backups > 0 or increase(tfb_receiver_backup_read_errors_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} cannot read its backups'
      - alert: TfbLedgerDamaged
        # A process counts the damage that it finds at its start before the first scrape.
        expr: >-
          increase(tfb_scheduler_damaged_ledger_segments_total[1h]) > 0
          or (tfb_scheduler_damaged_ledger_segments_total > 0
          unless tfb_scheduler_damaged_ledger_segments_total offset 1h)
          or (tfb_scheduler_damaged_ledger_segments_total > 0
          and resets(tfb_scheduler_ledger_scrub_passes_total[1h]) > 0)
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} has found damage in its ledger'
      - alert: TfbLedgerIncomplete
        expr: tfb_scheduler_missing_ledger_records > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} lacks {{ $value }} ledger records'
