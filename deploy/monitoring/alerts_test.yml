# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy network, with many absent keys and a credential that never ends, is quiet
    interval: 1m
    input_series:
      - {series: 'driftwood_api_get_seconds_bucket{status="200",le="2"}', values: 0+995x120}
      - {series: 'driftwood_api_get_seconds_count{status="200"}', values: 0+1000x120}
      - {series: 'driftwood_api_get_seconds_count{status="404"}', values: 0+500x120}
      - {series: driftwood_credential_expiry_timestamp_seconds, values: 0x120}
      - {series: driftwood_blobs_at_risk, values: 50x120}
      - {series: driftwood_repaired_copies_total, values: 0+10x120}
      - {series: 'driftwood_disk_bytes{instance="laptop",in="store"}', values: 90x120}
      - {series: 'driftwood_disk_limit_bytes{instance="laptop",in="store"}', values: 100x120}
      - {series: 'driftwood_keeper{instance="laptop"}', values: 0x120}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2h, exp_samples: []}

  - name: labs that close for the night page nobody
    interval: 1m
    input_series:
      - {series: 'up{job="driftwood",instance="open"}', values: 1x120}
      - {series: 'up{job="driftwood",instance="closed"}', values: 0x120}
      - {series: 'driftwood_fleet_machines{campus="north",state="up"}', values: 5x120}
      - {series: 'driftwood_fleet_machines{campus="north",state="closed"}', values: 5x120}
      - {series: 'driftwood_fleet_machines{campus="north",state="down"}', values: 0x120}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2h, exp_samples: []}

  - name: an outage that takes the fleet's figures along still pages
    interval: 1m
    input_series:
      - {series: 'up{job="driftwood"}', values: 0x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="DriftwoodManyNodesAreDown",alertstate="firing"})', eval_time: 2h, exp_samples: [{value: 1}]}

  - name: every alert can fire, the one for gets even when none succeeds
    interval: 1m
    input_series:
      - {series: 'driftwood_api_get_seconds_count{status="503"}', values: 0+10x120}
      - {series: driftwood_partitions, values: 100x120}
      - {series: driftwood_partitions_refusing_puts, values: 2x120}
      - {series: driftwood_partitions_in_doubt, values: 2x120}
      - {series: driftwood_partitions_awaiting_vouch, values: 2x120}
      - {series: driftwood_blobs_at_risk, values: 50x120}
      - {series: driftwood_repaired_copies_total, values: 7x120}
      - {series: 'driftwood_maintenance_bytes_total{part="ring"}', values: 0+180000x120}
      - {series: 'driftwood_maintenance_bytes_total{part="storage"}', values: 0+180000x120}
      - {series: driftwood_stable_scarce, values: 1x120}
      - {series: 'driftwood_disk_bytes{instance="lab",in="store"}', values: 60x120}
      - {series: 'driftwood_disk_limit_bytes{instance="lab",in="store"}', values: 100x120}
      - {series: 'driftwood_keeper{instance="lab"}', values: 1x120}
      - {series: 'up{job="driftwood"}', values: 0x120}
      - {series: 'driftwood_trouble{code="disk"}', values: 1x120}
      - {series: driftwood_journal_syncs_total, values: 0+10x120}
      - {series: driftwood_journal_sync_seconds_total, values: 0+10x120}
      - {series: driftwood_bad_copies_total, values: 0+1x120}
      - {series: driftwood_credential_expiry_timestamp_seconds, values: 86400x120}
      - {series: 'driftwood_fleet_finding{code="lost",verdict="failing"}', values: 1x120}
      - {series: 'driftwood_fleet_finding{code="puts",verdict="failing"}', values: 1x120}
      - {series: 'driftwood_fleet_machines{campus="north",state="down"}', values: 9x120}
      - {series: 'driftwood_fleet_machines{campus="north",state="up"}', values: 0x120}
      - {series: 'driftwood_fleet_blobs{copies="1"}', values: 5x120}
      - {series: driftwood_fleet_missed_ratio, values: 0.1x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 2h, exp_samples: [{value: 18}]}
