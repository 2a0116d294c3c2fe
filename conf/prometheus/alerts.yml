# Alert rules for one cluster. Scrape /metrics on every router, under the job name "evenkeel".
groups:
  - name: evenkeel
    rules:
      - alert: EvenkeelRed
        expr: max(evenkeel_health{status="red"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some writes are refused, or some listings cannot be searched. See /_cluster/health.
      - alert: EvenkeelNotGreen
        expr: min(evenkeel_health{status="green"}) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Health has not been green for half an hour. See /_cluster/health.
      - alert: EvenkeelNotScraped
        expr: up{job="evenkeel"} == 0 or absent(evenkeel_health)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No metrics come from {{ or $labels.instance \"any router\" }}."
      - alert: EvenkeelServerDown
        expr: max by (server) (evenkeel_server_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} does not answer."
      - alert: EvenkeelNoLeadingCoordinator
        expr: max(evenkeel_coordinator_leads) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator leads, so a failed server cannot be replaced.
      - alert: EvenkeelCoordinatorNotVoting
        expr: max by (coordinator) (evenkeel_coordinator_votes) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.coordinator }} is not voting. Do not stop another."
      - alert: EvenkeelWordUnlevel
        expr: max(evenkeel_worst_word_ratio) > 1.3
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A tracked word is above 1.3x of its mean on one server. See /_evenkeel/balance.
      - alert: EvenkeelRebuildStuck
        expr: min(evenkeel_copies{state="catching_up"} > 0 and changes(evenkeel_copies{state="catching_up"}[15m]) == 0)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Copies are catching up, and none has finished lately.
      - alert: EvenkeelDiskFilling
        expr: max by (server) (evenkeel_server_disk_free_bytes < 15 * 2^30 and evenkeel_server_disk_free_bytes < 0.15 * evenkeel_server_disk_size_bytes)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.server }} is nearly full."
      - alert: EvenkeelServerSlow
        expr: max by (server) (evenkeel_server_late_ms >= 10 or evenkeel_server_stalled_share >= 0.05)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} holds up searches."
      - alert: EvenkeelWritesStalling
        expr: max by (server) (rate(evenkeel_server_write_stall_seconds[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Writes wait for the record store of {{ $labels.server }}, which is short of disk speed or CPU."
      - alert: EvenkeelRequestsFailing
        expr: sum by (kind) (rate(evenkeel_router_operations_total{outcome="failed"}[5m])) / sum by (kind) (rate(evenkeel_router_operations_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of {{ $labels.kind }} operations fail or are partial."
      - alert: EvenkeelBackupHeldUp
        expr: max by (kind) (evenkeel_snapshot_jobs_held_up) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.kind }} job cannot go on. Its status gives the reason."
