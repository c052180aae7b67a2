# Each alert must be quiet while all is well, and fire once its cause has lasted: promtool test rules alerts_test.yml
# In every case the trouble begins after ten minutes.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - { series: 'keelhaul_up{node="sequencer-0",role="sequencer"}', values: 1x40 stale }
    alert_rule_test:
      - { eval_time: 9m, alertname: KeelhaulUnreachable, exp_alerts: [] }
      - eval_time: 12m
        alertname: KeelhaulUnreachable
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "No gateway can be scraped." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_leader{node="sequencer-0",role="sequencer"}', values: 1x80 }
      - { series: 'keelhaul_up{node="sequencer-0",role="sequencer"}', values: 1x40 0x40 }
    alert_rule_test:
      - { eval_time: 9m, alertname: KeelhaulNoLeader, exp_alerts: [] }
      - eval_time: 11m
        alertname: KeelhaulNoLeader
        exp_alerts:
          - exp_labels: { role: sequencer, severity: page }
            exp_annotations: { summary: "No sequencer leads." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_waiting_for_clocks{node="sequencer-0"}', values: 0x40 1x40 }
      - { series: 'keelhaul_clock_skew_seconds{node="sequencer-0"}', values: 0x40 -3600x40 }
      - { series: 'keelhaul_up{node="sequencer-0"}', values: 1x80 }
    alert_rule_test:
      - { eval_time: 9m, alertname: KeelhaulWaitingForClocks, exp_alerts: [] }
      - { eval_time: 9m, alertname: KeelhaulClocksOff, exp_alerts: [] }
      - eval_time: 11m
        alertname: KeelhaulWaitingForClocks
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "The sequencers take nothing until their clocks are corrected or confirmed." }
      - eval_time: 11m
        alertname: KeelhaulClocksOff
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Most sequencers' clocks are 3600 s from the venue's time." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_halted_batch{node="poster-0"}', values: 0x40 12x40 }
      - { series: 'keelhaul_unserved_batch{node="referee-0"}', values: 0x40 12x40 }
      - { series: 'keelhaul_wrong_batch{node="referee-0"}', values: 0x40 12x40 }
      - { series: 'keelhaul_entries_skipped_total{node="archive-0"}', values: 0x40 1x40 }
      - { series: 'keelhaul_stream_diverged{node="archive-0"}', values: 0x40 1x40 }
    alert_rule_test:
      - { eval_time: 9m, alertname: KeelhaulStreamDiverged, exp_alerts: [] }
      - eval_time: 11m
        alertname: KeelhaulStreamDiverged
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "The base ledger holds other bytes than the venue makes, so only headers are posted." }
      - { eval_time: 9m, alertname: KeelhaulWrongBatch, exp_alerts: [] }
      - { eval_time: 9m, alertname: KeelhaulBodyUnserved, exp_alerts: [] }
      - { eval_time: 9m, alertname: KeelhaulForeignEntries, exp_alerts: [] }
      - eval_time: 11m
        alertname: KeelhaulWrongBatch
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "The referee has found batch 12 to be wrong." }
      - eval_time: 11m
        alertname: KeelhaulBodyUnserved
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Nobody serves the body of batch 12, so its root is anchored and unchecked." }
      - eval_time: 11m
        alertname: KeelhaulForeignEntries
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Somebody appends to the base ledger in the venue's name, without its archives' signature." }
      - { eval_time: 9m, alertname: KeelhaulHalted, exp_alerts: [] }
      - eval_time: 11m
        alertname: KeelhaulHalted
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "A challenge of batch 12 was upheld, and the venue has halted." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_errors_total{node="gateway-0",code="unavailable"}', values: 0x40 0+9x40 }
      - { series: 'keelhaul_errors_total{node="gateway-0",code="malformed"}', values: 0+9x80 }
    alert_rule_test:
      - { eval_time: 9m, alertname: KeelhaulRefusing, exp_alerts: [] }
      - eval_time: 14m
        alertname: KeelhaulRefusing
        exp_alerts:
          - exp_labels: { code: unavailable, severity: page }
            exp_annotations: { summary: "Brokers are getting unavailable." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_wait_seconds_bucket{node="gateway-0",le="0.1"}', values: 0+100x40 4090+90x40 }
      - { series: 'keelhaul_wait_seconds_bucket{node="gateway-0",le="0.2"}', values: 0+100x81 }
      - { series: 'keelhaul_wait_seconds_bucket{node="gateway-0",le="+Inf"}', values: 0+100x81 }
    alert_rule_test:
      - { eval_time: 9m, alertname: KeelhaulSlow, exp_alerts: [] }
      - eval_time: 14m
        alertname: KeelhaulSlow
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "The slowest 1% of transactions have used half of their 200 ms." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_up{node="executor-7",instance="a"}', values: 0x80 }
      - { series: 'keelhaul_up{node="executor-7",instance="b"}', values: 1x40 0x40 }
    alert_rule_test:
      - { eval_time: 9m, alertname: KeelhaulNodeDown, exp_alerts: [] }
      - eval_time: 12m
        alertname: KeelhaulNodeDown
        exp_alerts:
          - exp_labels: { node: executor-7, severity: ticket }
            exp_annotations: { summary: "No gateway hears from executor-7." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_up{node="archive-1"}', values: 1x80 }
      - { series: 'keelhaul_ready{node="archive-1"}', values: 1x40 0x40 }
    alert_rule_test:
      - { eval_time: 14m, alertname: KeelhaulNodeNotReady, exp_alerts: [] }
      - eval_time: 16m
        alertname: KeelhaulNodeNotReady
        exp_alerts:
          - exp_labels: { node: archive-1, severity: ticket }
            exp_annotations: { summary: "archive-1 runs, but is not healthy." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_term{node="sequencer-0",role="sequencer"}', values: 3x40 4+1x40 }
    alert_rule_test:
      - { eval_time: 9m, alertname: KeelhaulElections, exp_alerts: [] }
      - eval_time: 13m
        alertname: KeelhaulElections
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "The sequencers keep electing new leaders." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_verdicts_contradicted_total{node="resolver-0"}', values: 0x40 1x40 }
    alert_rule_test:
      - { eval_time: 9m, alertname: KeelhaulExecutorsDisagree, exp_alerts: [] }
      - eval_time: 12m
        alertname: KeelhaulExecutorsDisagree
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "An executor gives wrong verdicts." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_final_height{node="ledger-0"}', values: 0+1x40 40x40 }
      - { series: 'keelhaul_backlog_bytes{node="archive-0"}', values: 900x80 }
    alert_rule_test:
      - { eval_time: 14m, alertname: KeelhaulSettlementStalled, exp_alerts: [] }
      - eval_time: 17m
        alertname: KeelhaulSettlementStalled
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Transactions wait for the base ledger, and settlement has stood still for minutes." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_anchoring_stalled{node="archive-0"}', values: 1x20 0x60 }
      - { series: 'keelhaul_finality_stalled{node="poster-0"}', values: 0x40 1x40 }
    alert_rule_test:
      - eval_time: 3m
        alertname: KeelhaulSettlementStalled
        exp_alerts: &stalled
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Transactions wait for the base ledger, and settlement has stood still for minutes." }
      - { eval_time: 8m, alertname: KeelhaulSettlementStalled, exp_alerts: [] }
      - { eval_time: 13m, alertname: KeelhaulSettlementStalled, exp_alerts: *stalled }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_backlog_bytes{node="archive-0"}', values: 70x40 80x40 }
      - { series: 'keelhaul_backlog_budget_bytes{node="gateway-0"}', values: 100x80 }
    alert_rule_test:
      - { eval_time: 9m, alertname: KeelhaulBacklogFilling, exp_alerts: [] }
      - eval_time: 16m
        alertname: KeelhaulBacklogFilling
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "The settlement backlog has used three quarters of its budget." }

  # The store goes away after ten minutes.
  - interval: 15s
    input_series:
      - { series: 'keelhaul_backup_lag_seconds{node="archive-0"}', values: 1x40 15+15x40 }
    alert_rule_test:
      - { eval_time: 10m, alertname: KeelhaulBackupLagging, exp_alerts: [] }
      - eval_time: 11m
        alertname: KeelhaulBackupLagging
        exp_alerts:
          - exp_labels: { node: archive-0, severity: page }
            exp_annotations: { summary: "archive-0 has transactions that have waited 20 s for the backup." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_backup_damage_total{node="archive-1"}', values: 0x40 1x40 }
      - { series: 'keelhaul_history_damage_total{node="archive-1"}', values: 0x80 }
      - { series: 'keelhaul_backup_holes{node="archive-1"}', values: 0x80 }
      - { series: 'keelhaul_history_lost_files{node="archive-1"}', values: 0x40 1x40 }
    alert_rule_test:
      - { eval_time: 9m, alertname: KeelhaulStoreDamage, exp_alerts: [] }
      - { eval_time: 9m, alertname: KeelhaulStoreNotMended, exp_alerts: [] }
      - eval_time: 13m
        alertname: KeelhaulStoreDamage
        exp_alerts:
          - exp_labels: { node: archive-1, severity: ticket }
            exp_annotations: { summary: "archive-1 found an object of the store missing or damaged." }
      - eval_time: 13m
        alertname: KeelhaulStoreNotMended
        exp_alerts:
          - exp_labels: { node: archive-1, severity: page }
            exp_annotations: { summary: "archive-1 cannot mend what is missing or damaged in the store." }

  # A record that is soon made again raises nothing.
  - interval: 1m
    input_series:
      - { series: 'keelhaul_closes_missing{node="archive-0"}', values: 1x70 }
      - { series: 'keelhaul_closes_missing{node="archive-1"}', values: 1x40 0x5 1x25 }
    alert_rule_test:
      - eval_time: 65m
        alertname: KeelhaulCloseMissing
        exp_alerts:
          - exp_labels: { node: archive-0, severity: ticket }
            exp_annotations: { summary: "archive-0 has yet to make the record of a day's close again." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_disk_free_bytes{node="archive-0"}', values: 100000x40 100000-1000x40 }
      - { series: 'keelhaul_disk_free_bytes{node="ledger-1"}', values: 2100x40 1900x40 }
      - { series: 'keelhaul_disk_reserve_bytes{node="archive-0"}', values: 1000x80 }
      - { series: 'keelhaul_disk_reserve_bytes{node="ledger-1"}', values: 1000x80 }
    alert_rule_test:
      - { eval_time: 9m, alertname: KeelhaulDiskFilling, exp_alerts: [] }
      - eval_time: 16m
        alertname: KeelhaulDiskFilling
        exp_alerts:
          - exp_labels: { node: archive-0, severity: page }
            exp_annotations: { summary: "The disk of archive-0 is nearly full, or will be within an hour." }
          - exp_labels: { node: ledger-1, severity: page }
            exp_annotations: { summary: "The disk of ledger-1 is nearly full, or will be within an hour." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_damaged_files_total{node="archive-2"}', values: 0x40 1x40 }
    alert_rule_test:
      - { eval_time: 9m, alertname: KeelhaulDiskDamage, exp_alerts: [] }
      - eval_time: 11m
        alertname: KeelhaulDiskDamage
        exp_alerts:
          - exp_labels: { node: archive-2, severity: ticket }
            exp_annotations: { summary: "archive-2 found damaged data on its disk." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_loop_busy_seconds_total{node="resolver-0"}', values: 0+3x40 135+15x80 }
    alert_rule_test:
      - { eval_time: 14m, alertname: KeelhaulThreadSaturated, exp_alerts: [] }
      - eval_time: 27m
        alertname: KeelhaulThreadSaturated
        exp_alerts:
          - exp_labels: { node: resolver-0, severity: ticket }
            exp_annotations: { summary: "resolver-0 has no processor time to spare." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_stored_seq{node="archive-0"}', values: 0+100x100 }
      - { series: 'keelhaul_history_stored_seq{node="archive-0"}', values: 0+90x40 3600x60 }
    alert_rule_test:
      - { eval_time: 14m, alertname: KeelhaulHistoryNotStored, exp_alerts: [] }
      - eval_time: 18m
        alertname: KeelhaulHistoryNotStored
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Transactions wait for the object store, and none has been stored for five minutes." }

  - interval: 1m
    input_series:
      - { series: 'keelhaul_certificate_valid_seconds{node="gateway-0"}', values: 2592300-60x10 }
    alert_rule_test:
      - { eval_time: 4m, alertname: KeelhaulCertificateExpiring, exp_alerts: [] }
      - eval_time: 7m
        alertname: KeelhaulCertificateExpiring
        exp_alerts:
          - exp_labels: { node: gateway-0, severity: ticket }
            exp_annotations: { summary: "A certificate of gateway-0 expires within 30 days." }

  - interval: 15s
    input_series:
      - { series: 'keelhaul_clerk_stuck_seconds{node="clerk-0"}', values: 0+15x20 }
      - { series: 'keelhaul_clerk_stuck_seconds{node="clerk-1"}', values: 0x10 15+15x9 }
    alert_rule_test:
      - { eval_time: 2m, alertname: KeelhaulClerksStuck, exp_alerts: [] }
      - eval_time: 4m
        alertname: KeelhaulClerksStuck
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "No clerk has been able to settle, pay or fill for 30 seconds." }
