# Alerts for a Keelhaul venue. docs/operators/alerts.md says what to do about each.
# Scrape the gateways: each of them serves the metrics of every node, so the rules take the worst that any reports.
groups:
  - name: keelhaul
    rules:
      - alert: KeelhaulUnreachable
        expr: absent(keelhaul_up)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No gateway can be scraped." }

      - alert: KeelhaulNoLeader
        expr: max by (role) (keelhaul_leader{role=~"sequencer|ledger"} * keelhaul_up) == 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "No {{ $labels.role }} leads." }

      - alert: KeelhaulWaitingForClocks
        expr: max(keelhaul_waiting_for_clocks * keelhaul_up) > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "The sequencers take nothing until their clocks are corrected or confirmed." }

      - alert: KeelhaulClocksOff
        expr: max(abs(keelhaul_clock_skew_seconds * keelhaul_up)) > 5
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Most sequencers' clocks are {{ $value }} s from the venue's time." }

      - alert: KeelhaulHalted
        expr: max(keelhaul_halted_batch) > 0
        labels: { severity: page }
        annotations: { summary: "A challenge of batch {{ $value }} was upheld, and the venue has halted." }

      - alert: KeelhaulWrongBatch
        expr: max(keelhaul_wrong_batch) > 0
        labels: { severity: page }
        annotations: { summary: "The referee has found batch {{ $value }} to be wrong." }

      - alert: KeelhaulBodyUnserved
        expr: max(keelhaul_unserved_batch) > 0
        labels: { severity: page }
        annotations: { summary: "Nobody serves the body of batch {{ $value }}, so its root is anchored and unchecked." }

      - alert: KeelhaulForeignEntries
        expr: max(increase(keelhaul_entries_skipped_total[10m])) > 0
        labels: { severity: page }
        annotations: { summary: "Somebody appends to the base ledger in the venue's name, without its archives' signature." }

      - alert: KeelhaulRefusing
        expr: >
          sum by (code) (max by (node, code) (rate(keelhaul_errors_total{code=~"unavailable|outcome_unknown|overloaded|settlement_backlog|storage_full"}[1m]))) > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Brokers are getting {{ $labels.code }}." }

      - alert: KeelhaulSlow
        expr: histogram_quantile(0.99, sum by (le) (max by (node, le) (rate(keelhaul_wait_seconds_bucket[1m])))) > 0.1
        for: 2m
        labels: { severity: page }
        annotations: { summary: "The slowest 1% of transactions have used half of their 200 ms." }

      - alert: KeelhaulNodeDown
        expr: max by (node) (keelhaul_up) == 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "No gateway hears from {{ $labels.node }}." }

      - alert: KeelhaulNodeNotReady
        expr: max by (node) (keelhaul_ready) == 0 and max by (node) (keelhaul_up) == 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} runs, but is not healthy." }

      - alert: KeelhaulElections
        expr: max(delta(keelhaul_term{role="sequencer"}[10m])) > 5
        labels: { severity: ticket }
        annotations: { summary: "The sequencers keep electing new leaders." }

      - alert: KeelhaulExecutorsDisagree
        expr: max(increase(keelhaul_verdicts_contradicted_total[1h])) > 0
        labels: { severity: ticket }
        annotations: { summary: "An executor gives wrong verdicts." }

      - alert: KeelhaulStreamDiverged
        expr: max(keelhaul_stream_diverged) > 0
        labels: { severity: page }
        annotations: { summary: "The base ledger holds other bytes than the venue makes, so only headers are posted." }

      - alert: KeelhaulSettlementStalled
        expr: max(delta(keelhaul_final_height[5m])) == 0 and max(keelhaul_backlog_bytes) > 0 or max(keelhaul_anchoring_stalled) > 0 or max(keelhaul_finality_stalled) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Transactions wait for the base ledger, and settlement has stood still for minutes." }

      - alert: KeelhaulBacklogFilling
        expr: max(keelhaul_backlog_bytes) / min(keelhaul_backlog_budget_bytes) > 0.75
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The settlement backlog has used three quarters of its budget." }

      - alert: KeelhaulBackupLagging
        expr: max by (node) (keelhaul_backup_lag_seconds) > 20
        labels: { severity: page }
        annotations: { summary: "{{ $labels.node }} has transactions that have waited 20 s for the backup." }

      - alert: KeelhaulStoreDamage
        expr: max by (node) (increase(keelhaul_backup_damage_total[15m])) > 0 or max by (node) (increase(keelhaul_history_damage_total[15m])) > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} found an object of the store missing or damaged." }

      - alert: KeelhaulStoreNotMended
        expr: max by (node) (keelhaul_backup_holes) > 0 or max by (node) (keelhaul_history_lost_files) > 0 or max by (node) (keelhaul_history_unchecked_files) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.node }} cannot mend what is missing or damaged in the store." }

      - alert: KeelhaulHistoryNotStored
        expr: max(delta(keelhaul_history_stored_seq[5m])) == 0 and max(keelhaul_stored_seq) > max(keelhaul_history_stored_seq)
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Transactions wait for the object store, and none has been stored for five minutes." }

      - alert: KeelhaulCloseMissing
        expr: max by (node) (keelhaul_closes_missing) > 0
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} has yet to make the record of a day's close again." }

      - alert: KeelhaulClerksStuck
        expr: min(keelhaul_clerk_stuck_seconds) > 30
        labels: { severity: page }
        annotations: { summary: "No clerk has been able to settle, pay or fill for 30 seconds." }

      - alert: KeelhaulDiskFilling
        expr: >
          min by (node) (keelhaul_disk_free_bytes < 2 * keelhaul_disk_reserve_bytes
            or predict_linear(keelhaul_disk_free_bytes[10m], 3600) < keelhaul_disk_reserve_bytes)
        for: 30s
        labels: { severity: page }
        annotations: { summary: "The disk of {{ $labels.node }} is nearly full, or will be within an hour." }

      - alert: KeelhaulDiskDamage
        expr: max by (node) (increase(keelhaul_damaged_files_total[15m]) or increase(keelhaul_log_repairs_total[15m])) > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} found damaged data on its disk." }

      - alert: KeelhaulThreadSaturated
        expr: max by (node) (rate(keelhaul_loop_busy_seconds_total[5m])) > 0.9
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} has no processor time to spare." }

      - alert: KeelhaulCertificateExpiring
        expr: min by (node) (keelhaul_certificate_valid_seconds) < 30 * 86400
        labels: { severity: ticket }
        annotations: { summary: "A certificate of {{ $labels.node }} expires within 30 days." }
