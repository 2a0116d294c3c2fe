rule_files: [../../../../conf/prometheus/alerts.yml]
tests:
  - name: a healthy cluster raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="evenkeel"}', values: 1+0x40}
      - {series: 'evenkeel_health{status="green"}', values: 1+0x40}
      - {series: 'evenkeel_health{status="red"}', values: 0+0x40}
      - {series: 'evenkeel_server_up{server="a"}', values: 1+0x40}
      - {series: 'evenkeel_coordinator_leads{coordinator="a"}', values: 1+0x40}
      - {series: 'evenkeel_coordinator_leads{coordinator="b"}', values: 0+0x40}
      - {series: evenkeel_worst_word_ratio, values: 1.3+0x40}
      - {series: 'evenkeel_copies{state="catching_up"}', values: 50-1x40}
      - {series: 'evenkeel_server_disk_free_bytes{server="a"}', values: 200+0x40}
      - {series: 'evenkeel_server_disk_size_bytes{server="a"}', values: 1000+0x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 40m, exp_samples: []}
  - name: a sick one raises everything, and a disk with no byte left counts
    interval: 1m
    input_series:
      - {series: 'up{job="evenkeel"}', values: 0+0x40}
      - {series: 'evenkeel_health{status="green"}', values: 0+0x40}
      - {series: 'evenkeel_health{status="red"}', values: 1+0x40}
      - {series: 'evenkeel_server_up{server="a"}', values: 0+0x40}
      - {series: 'evenkeel_coordinator_leads{coordinator="a"}', values: 0+0x40}
      - {series: 'evenkeel_coordinator_votes{coordinator="a"}', values: 0+0x40}
      - {series: evenkeel_worst_word_ratio, values: 1.31+0x40}
      - {series: 'evenkeel_copies{state="catching_up"}', values: 3+0x40}
      - {series: 'evenkeel_server_disk_free_bytes{server="a"}', values: 0+0x40}
      - {series: 'evenkeel_server_disk_size_bytes{server="a"}', values: 1000+0x40}
      - {series: 'evenkeel_server_late_ms{server="a"}', values: 12+0x40}
      - {series: 'evenkeel_server_write_stall_seconds{server="a"}', values: 0+6x40}
      - {series: 'evenkeel_router_operations_total{kind="search",outcome="failed"}', values: 0+5x40}
      - {series: 'evenkeel_router_operations_total{kind="search",outcome="ok"}', values: 0+100x40}
      - {series: 'evenkeel_snapshot_jobs_held_up{kind="log"}', values: 1+0x40}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 40m
        exp_samples: [{labels: '{}', value: 13}]
