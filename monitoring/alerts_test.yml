# promtool test rules monitoring/alerts_test.yml
# Each alert is silent in the healthy part of its series, and fires in the other.
rule_files: [alerts.yml]
evaluation_interval: 1s
tests:
  - name: A run starts at the full shape, and reconstruction stalls at 10 s; drops would begin at 30 s
    interval: 1s
    input_series:
      - {series: 'tfb_farm_slots{cluster="c"}', values: 8400x30}
      - {series: 'tfb_farm_free_slots{cluster="c"}', values: 8400-357x3 7150x6 6793-357x19}
      - {series: 'tfb_save_rate_hz{cluster="c"}', values: 357x30}
      - {series: 'tfb_release_rate_hz{cluster="c"}', values: 0x3 357x6 0x19}
    alert_rule_test:
      - {alertname: TfbFarmFillingUp, eval_time: 10s}
      - alertname: TfbFarmFillingUp
        eval_time: 16s
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations: {summary: 'Every slot is in use in 14 s'}
      - {alertname: TfbFreeSlotsLow, eval_time: 24s}
      - alertname: TfbFreeSlotsLow
        eval_time: 27s
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations: {summary: '12.87% of the slots are free'}
  - name: One of two concurrent runs fills its receivers
    interval: 1s
    input_series:
      - {series: 'tfb_farm_slots{cluster="c"}', values: 2000x40}
      - {series: 'tfb_farm_free_slots{cluster="c"}', values: 2000-10x40}
      - {series: 'tfb_run_slots{cluster="c",run_id="1"}', values: 400x40}
      - {series: 'tfb_run_free_slots{cluster="c",run_id="1"}', values: 400-10x40}
      - {series: 'tfb_run_fill_rate_hz{cluster="c",run_id="1"}', values: 10x40}
      - {series: 'tfb_run_frame_rate_hz{cluster="c",run_id="1"}', values: 20x40}
      - {series: 'tfb_run_capacity_hz{cluster="c",run_id="1"}', values: 10x40}
      - {series: 'tfb_run_slots{cluster="c",run_id="2"}', values: 0x40}
      - {series: 'tfb_run_free_slots{cluster="c",run_id="2"}', values: 0x40}
    alert_rule_test:
      - {alertname: TfbFarmFillingUp, eval_time: 10s}
      - alertname: TfbFarmFillingUp
        eval_time: 20s
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations: {summary: 'Every slot is in use in 20 s'}
      - alertname: TfbCapacityMarginLow
        eval_time: 20s
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations: {summary: 'The frame rate is 200% of the ready capacity'}
      - alertname: TfbFreeSlotsLow
        eval_time: 36s
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations: {summary: '10% of the slots are free'}
  - name: 100 of 1,400 receivers fail
    interval: 1s
    input_series:
      - {series: 'tfb_frame_rate_hz{cluster="c"}', values: 357x60}
      - {series: 'tfb_farm_capacity_hz{cluster="c"}', values: 400x20 371.4x40}
      - {series: 'tfb_farm_down_receivers{cluster="c"}', values: 0x20 100x40}
    alert_rule_test:
      - {alertname: TfbCapacityMarginLow, eval_time: 20s}
      - alertname: TfbCapacityMarginLow
        eval_time: 31s
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations: {summary: 'The frame rate is 96.12% of the ready capacity'}
      - {alertname: TfbReceiversDown, eval_time: 50s}
      - alertname: TfbReceiversDown
        eval_time: 51s
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations: {summary: '100 receivers are down without a drain'}
  - name: Reconstruction becomes slower than declared
    interval: 1s
    input_series:
      - {series: 'tfb_farm_utilisation_ratio{cluster="c"}', values: NaN NaN 0.89x37 0.98x60}
    alert_rule_test:
      - {alertname: TfbUtilisationHigh, eval_time: 60s}
      - alertname: TfbUtilisationHigh
        eval_time: 75s
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations: {summary: 'The frame rate is 98% of the measured capacity'}
  - name: Transfers slow down
    interval: 1s
    input_series:
      - {series: 'tfb_max_frame_age_seconds{cluster="c"}', values: 0.8x40 1.19 0.8x40}
      - {series: 'tfb_drop_age_seconds{cluster="c"}', values: 1.7x80}
      - {series: 'tfb_frames_total{cluster="c",outcome="saved"}', values: 0+100x90}
      - {series: 'tfb_revocations_total{cluster="c"}', values: 0x40 0+5x50}
    alert_rule_test:
      - {alertname: TfbDeadlineMarginLow, eval_time: 40s}
      - alertname: TfbDeadlineMarginLow
        eval_time: 50s
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations: {summary: 'A frame used 70% of its time'}
      - {alertname: TfbFrequentRetries, eval_time: 40s}
      - alertname: TfbFrequentRetries
        eval_time: 80s
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations: {summary: 'Retries are 5% of the saved frames'}
  - name: A readout stops in a busy farm, which does not fill
    interval: 1s
    input_series:
      - {series: 'tfb_farm_slots{cluster="c"}', values: 144x10}
      - {series: 'tfb_farm_free_slots{cluster="c"}', values: 90x10}
      - {series: 'tfb_frame_rate_hz{cluster="c"}', values: 50x10}
      - {series: 'tfb_save_rate_hz{cluster="c"}', values: 0x10}
      - {series: 'tfb_release_rate_hz{cluster="c"}', values: 0x10}
      - {series: 'tfb_last_drop_age_seconds{cluster="c",outcome="missing_piece",responsible="s"}', values: 0x10}
    alert_rule_test:
      - {alertname: TfbFarmFillingUp, eval_time: 8s}
      - alertname: TfbFramesDropped
        eval_time: 8s
        exp_alerts:
          - exp_labels: {cluster: c, outcome: missing_piece, responsible: s, severity: critical}
            exp_annotations: {summary: 'Frames are dropped as missing_piece, because of s'}
  - name: A sender fills its buffer, then fails in a run
    interval: 1s
    input_series:
      - {series: 'tfb_sender_held_bytes{cluster="c",node="s"}', values: 0+10x10}
      - {series: 'tfb_sender_buffer_bytes{cluster="c",node="s"}', values: 100x10}
      - {series: 'tfb_run_down_senders{cluster="c"}', values: 1x10}
      - {series: 'tfb_run_active{cluster="c"}', values: 0x5 1x5}
    alert_rule_test:
      - {alertname: TfbSenderBufferFilling, eval_time: 6s}
      - alertname: TfbSenderBufferFilling
        eval_time: 7s
        exp_alerts:
          - exp_labels: {cluster: c, node: s, severity: critical}
            exp_annotations: {summary: 'The buffer of s is 70% full'}
      - {alertname: TfbSenderDown, eval_time: 5s}
      - alertname: TfbSenderDown
        eval_time: 7s
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations: {summary: '1 senders of the run are down'}
  - name: A failover at 10 s takes 1 s, and the majority is lost at 30 s
    interval: 1s
    input_series:
      - {series: 'up{cluster="c",node="a",role="scheduler",job="tfb-schedulers"}', values: 1x10 0x80}
      - {series: 'tfb_scheduler_leader{cluster="c",node="a"}', values: 1x10 stale}
      - {series: 'tfb_scheduler_leader{cluster="c",node="b"}', values: 0x11 1x18 0x60}
      - {series: 'tfb_tolerated_replica_failures{cluster="c"}', values: 1x10 0x20}
      - {series: 'tfb_scheduler_term{cluster="c"}', values: 1x10 2x19 3+1x10}
    alert_rule_test:
      - {alertname: TfbNoLeader, eval_time: 13s}
      - alertname: TfbNoLeader
        eval_time: 34s
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations: {summary: 'No scheduler leads, so no frame is built'}
      - {alertname: TfbNoSpareReplica, eval_time: 20s}
      - alertname: TfbNoSpareReplica
        eval_time: 21s
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations: {summary: 'One more scheduler failure stops the cluster'}
      - {alertname: TfbFrequentElections, eval_time: 30s}
      - alertname: TfbFrequentElections
        eval_time: 33s
        exp_alerts:
          - exp_labels: {cluster: c, severity: warning}
            exp_annotations: {summary: '4 elections in 5 minutes'}
      - {alertname: TfbMetricsMissing, eval_time: 70s}
      - alertname: TfbMetricsMissing
        eval_time: 71s
        exp_alerts:
          - exp_labels: {cluster: c, role: scheduler, severity: warning}
            exp_annotations: {summary: '1 scheduler nodes cannot be scraped'}
  - name: A scheduler has disk trouble
    interval: 1s
    input_series:
      - {series: 'tfb_scheduler_disk_available_bytes{cluster="c",node="a"}', values: 20e9 9e9}
      - {series: 'tfb_scheduler_missing_ledger_records{cluster="c",node="a"}', values: 7x300}
      - {series: 'tfb_scheduler_damaged_ledger_segments_total{cluster="c",node="a"}', values: 0 0 1}
    alert_rule_test:
      - {alertname: TfbLedgerDamaged, eval_time: 1s}
      - alertname: TfbLedgerDamaged
        eval_time: 2s
        exp_alerts:
          - exp_labels: {cluster: c, node: a, severity: warning}
            exp_annotations: {summary: 'a has found damage in its ledger'}
      - {alertname: TfbSchedulerDiskLow, eval_time: 0s}
      - alertname: TfbSchedulerDiskLow
        eval_time: 1s
        exp_alerts:
          - exp_labels: {cluster: c, node: a, severity: warning}
            exp_annotations: {summary: 'a has 9GB of disk space left'}
      - {alertname: TfbLedgerIncomplete, eval_time: 299s}
      - alertname: TfbLedgerIncomplete
        eval_time: 300s
        exp_alerts:
          - exp_labels: {cluster: c, node: a, severity: warning}
            exp_annotations: {summary: 'a lacks 7 ledger records'}
  - name: A host lacks DNS and descriptors
    interval: 1s
    input_series:
      - {series: 'tfb_failed_lookups_total{cluster="c",node="r"}', values: 0x5 1x5}
      - {series: 'tfb_failed_accepts_total{cluster="c",node="r"}', values: 0x5 1x5}
    alert_rule_test:
      - {alertname: TfbLookupsFailing, eval_time: 5s}
      - {alertname: TfbConnectionsRefused, eval_time: 5s}
      - alertname: TfbLookupsFailing
        eval_time: 6s
        exp_alerts:
          - exp_labels: {cluster: c, node: r, severity: warning}
            exp_annotations: {summary: 'DNS fails or times out for r'}
      - alertname: TfbConnectionsRefused
        eval_time: 6s
        exp_alerts:
          - exp_labels: {cluster: c, node: r, severity: warning}
            exp_annotations: {summary: 'r lacks descriptors or memory for new connections'}
  - name: A receiver has faults
    interval: 1s
    input_series:
      - {series: 'tfb_receiver_lost_workers_total{cluster="c",node="r"}', values: 2x5 3x5}
      - {series: 'tfb_receiver_checksum_errors_total{cluster="c",node="r"}', values: 0x5 1x5}
    alert_rule_test:
      - {alertname: TfbWorkersExiting, eval_time: 5s}
      - alertname: TfbWorkersExiting
        eval_time: 6s
        exp_alerts:
          - exp_labels: {cluster: c, node: r, severity: warning}
            exp_annotations: {summary: 'A reconstruction worker on r exited with a frame'}
      - {alertname: TfbBadInput, eval_time: 5s}
      - alertname: TfbBadInput
        eval_time: 6s
        exp_alerts:
          - exp_labels: {cluster: c, node: r, severity: warning}
            exp_annotations: {summary: 'r receives corrupt or unauthenticated input'}
  - name: A worker hangs, and the workers of another receiver fail healthy frames
    interval: 1s
    input_series:
      - {series: 'tfb_farm_worker_hung{cluster="c"}', values: 0x10}
      - {series: 'tfb_farm_worker_hung{cluster="c",receiver="r"}', values: _x6 1x4}
      - {series: 'tfb_farm_workers_failing{cluster="c"}', values: 0x10}
      - {series: 'tfb_farm_workers_failing{cluster="c",receiver="s"}', values: _x6 1x4}
    alert_rule_test:
      - {alertname: TfbWorkerHung, eval_time: 5s}
      - alertname: TfbWorkerHung
        eval_time: 6s
        exp_alerts:
          - exp_labels: {cluster: c, receiver: r, severity: warning}
            exp_annotations: {summary: 'A reconstruction worker on r is hung'}
      - {alertname: TfbWorkersFailing, eval_time: 5s}
      - alertname: TfbWorkersFailing
        eval_time: 6s
        exp_alerts:
          - exp_labels: {cluster: c, receiver: s, severity: warning}
            exp_annotations: {summary: 'The workers on s exit on healthy frames'}
  - name: A forced recovery after 10 minutes records unknown frames; a later restart records none
    interval: 1s
    input_series:
      - {series: 'tfb_scheduler_leader{cluster="c",node="a"}', values: 1x9 stale}
      - {series: 'tfb_scheduler_leader{cluster="c",node="b"}', values: _x610 1x319 stale _x399 1x9}
      - {series: 'tfb_all_runs_released_frames_total{cluster="c",node="a",result="unknown"}', values: 0x9 stale}
      - {series: 'tfb_all_runs_released_frames_total{cluster="c",node="b",result="unknown"}', values: _x610 100x319 stale _x399 100x9}
    alert_rule_test:
      - {alertname: TfbFramesNotReconstructed, eval_time: 609s}
      - alertname: TfbFramesNotReconstructed
        eval_time: 610s
        exp_alerts: &unknown_frame_alerts
          - exp_labels: {cluster: c, result: unknown, severity: critical}
            exp_annotations: {summary: 'Saved frames are recorded as unknown'}
      - {alertname: TfbFramesNotReconstructed, eval_time: 905s, exp_alerts: *unknown_frame_alerts}
      - {alertname: TfbFramesNotReconstructed, eval_time: 915s}
      - {alertname: TfbFramesNotReconstructed, eval_time: 1335s}
  - name: A new run resets the counters, and then loses frames
    interval: 1s
    input_series:
      - {series: 'tfb_last_drop_age_seconds{cluster="c"}', values: Inf Inf Inf}
      - {series: 'tfb_last_drop_age_seconds{cluster="c",outcome="no_credit"}', values: _x11 0+1x5}
      - {series: 'tfb_all_runs_released_frames_total{cluster="c",result="lost"}', values: 0x10 1x5}
      - {series: 'tfb_all_runs_released_frames_total{cluster="c",result="reconstructed"}', values: 0+1x15}
    alert_rule_test:
      - {alertname: TfbFramesDropped, eval_time: 10s}
      - alertname: TfbFramesDropped
        eval_time: 11s
        exp_alerts:
          - exp_labels: {cluster: c, outcome: no_credit, severity: critical}
            exp_annotations: {summary: 'Frames are dropped as no_credit'}
      - {alertname: TfbFramesNotReconstructed, eval_time: 10s}
      - alertname: TfbFramesNotReconstructed
        eval_time: 11s
        exp_alerts:
          - exp_labels: {cluster: c, result: lost, severity: critical}
            exp_annotations: {summary: 'Saved frames are recorded as lost'}
  - name: Every scheduler restarts 5 s after a drop
    interval: 1s
    input_series:
      - {series: 'tfb_last_drop_age_seconds{cluster="c"}', values: _x7 Inf}
      - {series: 'tfb_last_drop_age_seconds{cluster="c",outcome="no_credit"}', values: 0+1x4 stale}
    alert_rule_test:
      - alertname: TfbFramesDropped
        eval_time: 59s
        exp_alerts:
          - exp_labels: {cluster: c, outcome: no_credit, severity: critical}
            exp_annotations: {summary: 'Frames are dropped as no_credit'}
      - {alertname: TfbFramesDropped, eval_time: 60s}
  - name: Every scheduler exits between a drop and the next scrape, and returns after 10 minutes
    interval: 1s
    input_series:
      - {series: 'tfb_scheduler_leader{cluster="c",node="a"}', values: 1x9 stale _x599 0x70}
      - {series: 'tfb_scheduler_leader{cluster="c",node="b"}', values: 0x9 stale _x599 1x70}
      - {series: 'tfb_all_runs_frames_total{cluster="c",node="a",outcome="no_credit"}', values: 3x9 stale _x599 4x70}
      - {series: 'tfb_all_runs_frames_total{cluster="c",node="b",outcome="no_credit"}', values: 3x9 stale _x599 4x70}
    alert_rule_test:
      - {alertname: TfbFramesDropped, eval_time: 609s}
      - alertname: TfbFramesDropped
        eval_time: 610s
        exp_alerts: &unscraped_drop_alerts
          - exp_labels: {cluster: c, outcome: no_credit, severity: critical}
            exp_annotations: {summary: 'Frames are dropped as no_credit'}
      - {alertname: TfbFramesDropped, eval_time: 669s, exp_alerts: *unscraped_drop_alerts}
      - {alertname: TfbFramesDropped, eval_time: 671s}
  - name: A scraped drop raises one alert; a late follower, a restart and a rollback raise none
    interval: 1s
    input_series:
      - {series: 'tfb_scheduler_leader{cluster="c",node="a"}', values: 1x99 stale _x9 1x40}
      - {series: 'tfb_scheduler_leader{cluster="c",node="b"}', values: 0x150}
      - {series: 'tfb_all_runs_frames_total{cluster="c",node="a",outcome="saved"}', values: 0+9x150}
      - {series: 'tfb_all_runs_frames_total{cluster="c",node="a",outcome="missing_piece"}', values: 0x9 4x89 stale _x9 4x9 0x30}
      - {series: 'tfb_all_runs_frames_total{cluster="c",node="b",outcome="missing_piece"}', values: 0x79 4x70}
      - {series: 'tfb_last_drop_age_seconds{cluster="c",outcome="missing_piece",responsible="s"}', values: _x10 0+1x59 stale}
    alert_rule_test:
      - alertname: TfbFramesDropped
        eval_time: 30s
        exp_alerts:
          - exp_labels: {cluster: c, outcome: missing_piece, responsible: s, severity: critical}
            exp_annotations: {summary: 'Frames are dropped as missing_piece, because of s'}
      - {alertname: TfbFramesDropped, eval_time: 70s}
      - {alertname: TfbFramesDropped, eval_time: 125s}
  - name: One sender is excluded by an operator, and another automatically from 5 s to 10 s
    interval: 1s
    input_series:
      - {series: 'tfb_run_excluded_sender{cluster="c",sender="r",cause="operator"}', values: 1x20}
      - {series: 'tfb_run_excluded_sender{cluster="c",sender="s",cause="automatic"}', values: _x5 1x5 stale}
    alert_rule_test:
      - {alertname: TfbSenderExcluded, eval_time: 4s}
      - alertname: TfbSenderExcluded
        eval_time: 10s
        exp_alerts:
          - exp_labels: {cluster: c, sender: s, severity: critical}
            exp_annotations: {summary: 's is excluded automatically, so every frame lacks its piece'}
      - {alertname: TfbSenderExcluded, eval_time: 12s}
  - name: Of three senders, one has returned from long exclusions and one is excluded
    interval: 10s
    input_series:
      - {series: 'tfb_run_live_fraction{cluster="c",node="n"}', values: 0.8x12}
      - {series: 'tfb_run_sender_live_fraction{cluster="c",node="n",sender="q"}', values: 0.8x12}
      - {series: 'tfb_run_sender_live_fraction{cluster="c",node="n",sender="r"}', values: 0.5x12}
      - {series: 'tfb_run_sender_live_fraction{cluster="c",node="n",sender="s"}', values: 0.5x8 0.75x3}
      - {series: 'tfb_run_excluded_sender{cluster="c",node="n",sender="r",cause="operator"}', values: 1x12}
    alert_rule_test:
      - alertname: TfbSenderLiveFractionLow
        eval_time: 70s
        exp_alerts:
          - exp_labels: {cluster: c, sender: s, severity: warning}
            exp_annotations: {summary: 's has a live fraction of 50% in this run'}
      - {alertname: TfbSenderLiveFractionLow, eval_time: 100s}
  - name: A readout's frame counter wraps at 10 s
    interval: 1s
    input_series:
      - {series: 'tfb_sender_discarded_pieces_total{node="s1", cause="duplicate_piece"}', values: 0x10 357+357x10}
      - {series: 'tfb_sender_discarded_pieces_total{node="s2", cause="duplicate_piece"}', values: 0x20}
    alert_rule_test:
      - {alertname: TfbPiecesDiscarded, eval_time: 10s}
      - alertname: TfbPiecesDiscarded
        eval_time: 11s
        exp_alerts:
          - exp_labels: {node: s1, cause: duplicate_piece, severity: critical}
            exp_annotations: {summary: 's1 discards pieces as duplicate_piece'}
  - name: Frames stay without a backup, because a disk is full
    interval: 1s
    input_series:
      - {series: 'tfb_unprotected_frames{cluster="c",node="s"}', values: 0 3x15}
      - {series: 'tfb_receiver_backup_write_errors_total{cluster="c",node="r"}', values: 0x3 1x12}
    alert_rule_test:
      - {alertname: TfbFramesUnprotected, eval_time: 10s}
      - alertname: TfbFramesUnprotected
        eval_time: 11s
        exp_alerts:
          - exp_labels: {cluster: c, severity: critical}
            exp_annotations: {summary: '3 saved frames have neither a running owner nor a backup'}
      - {alertname: TfbBackupsFailing, eval_time: 3s}
      - alertname: TfbBackupsFailing
        eval_time: 4s
        exp_alerts:
          - exp_labels: {cluster: c, node: r, severity: warning}
            exp_annotations: {summary: 'r cannot write backups'}
  - name: One holder cannot read a backup, and another's was replaced between two scrapes
    interval: 1s
    input_series:
      - {series: 'tfb_receiver_unreadable_backups{cluster="c",node="r1"}', values: 0x3 1x12}
      - {series: 'tfb_receiver_backup_read_errors_total{cluster="c",node="r2"}', values: 0x3 1x12}
    alert_rule_test:
      - {alertname: TfbBackupsUnreadable, eval_time: 3s}
      - alertname: TfbBackupsUnreadable
        eval_time: 4s
        exp_alerts:
          - exp_labels: {cluster: c, node: r1, severity: warning}
            exp_annotations: {summary: 'r1 cannot read its backups'}
          - exp_labels: {cluster: c, node: r2, severity: warning}
            exp_annotations: {summary: 'r2 cannot read its backups'}
  - name: ledger damage that a process finds at its start
    interval: 1s
    input_series:
      - {series: 'tfb_scheduler_damaged_ledger_segments_total{cluster="c",node="a"}', values: 1x3700 1}
      - {series: 'tfb_scheduler_ledger_scrub_passes_total{cluster="c",node="a"}', values: 0+1x3700 0}
    alert_rule_test:
      - alertname: TfbLedgerDamaged
        eval_time: 0s
        exp_alerts: &damage_alerts
          - exp_labels: {cluster: c, node: a, severity: warning}
            exp_annotations: {summary: 'a has found damage in its ledger'}
      - {alertname: TfbLedgerDamaged, eval_time: 3700s}
      - {alertname: TfbLedgerDamaged, eval_time: 3701s, exp_alerts: *damage_alerts}
