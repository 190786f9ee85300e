# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: the three failures each raise an alert
    interval: 10s
    input_series:
      - { series: trunkline_is_leader, values: 1+0x60 }
      - { series: 'trunkline_lands_total{verdict="accepted"}', values: 0+100x60 }
      - { series: 'trunkline_lands_total{verdict="overloaded"}', values: 0+700x60 }
      - { series: trunkline_store_reads_total, values: 0+90000x60 }
      - { series: trunkline_derivation_lag_lands, values: 0+800x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="TrunklineLandsRefused"}', value: 1 }
          - { labels: '{alertname="TrunklineStoreFlooded"}', value: 1 }
          - { labels: '{alertname="TrunklineDerivationLagging"}', value: 1 }

  - name: no leader pages, whether the replicas say so or are all down
    interval: 10s
    input_series:
      - { series: trunkline_is_leader, values: 0+0x12 stale }
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: &no-leader [{ labels: '{alertname="TrunklineNoLeader"}', value: 1 }]
      - { expr: *firing, eval_time: 10m, exp_samples: *no-leader }

  - name: a cache that is cut off raises alerts, although the replicas refuse nothing
    interval: 10s
    input_series:
      - { series: trunkline_is_leader, values: 1+0x60 }
      - { series: trunkline_ready, values: 0+0x60 }
      - { series: 'trunkline_lands_total{verdict="accepted"}', values: 0+100x60 }
      - { series: 'trunkline_http_requests_total{route="/rpc/land", status="200"}', values: 0+200x60 }
      - { series: 'trunkline_http_requests_total{route="/v1/land", status="503"}', values: 0+20x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="TrunklineLandsRefused"}', value: 1 }
          - { labels: '{alertname="TrunklineNodeNotReady"}', value: 1 }

  - name: a busy day raises none
    interval: 10s
    input_series:
      - { series: trunkline_is_leader, values: 1+0x60 }
      - { series: 'trunkline_lands_total{verdict="accepted"}', values: 0+800x60 }
      - { series: 'trunkline_lands_total{verdict="conflict"}', values: 0+200x60 }
      - { series: trunkline_store_reads_total, values: 0+5000x60 }
      - { series: trunkline_derivation_lag_lands, values: 255+0x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 10m, exp_samples: [] }

  - name: a disk can run out of bytes or of inodes, and some have no limit on inodes
    interval: 10s
    input_series:
      - { series: trunkline_is_leader, values: 1+0x60 }
      - { series: 'trunkline_disk_size_bytes{disk="data"}', values: 100+0x60 }
      - { series: 'trunkline_disk_free_bytes{disk="data"}', values: 14+0x60 }
      - { series: 'trunkline_disk_inodes{disk="data"}', values: 0+0x60 }
      - { series: 'trunkline_disk_free_inodes{disk="data"}', values: 0+0x60 }
      - { series: 'trunkline_disk_size_bytes{disk="store"}', values: 100+0x60 }
      - { series: 'trunkline_disk_free_bytes{disk="store"}', values: 70+0x60 }
      - { series: 'trunkline_disk_inodes{disk="store"}', values: 100+0x60 }
      - { series: 'trunkline_disk_free_inodes{disk="store"}', values: 14+0x60 }
    promql_expr_test:
      - expr: count by (alertname, disk) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="TrunklineDiskFilling", disk="data"}', value: 1 }
          - { labels: '{alertname="TrunklineInodesRunningOut", disk="store"}', value: 1 }
