# What to do about each is in docs/guides/operations.md.
groups:
  - name: lands stalling
    rules:
      - alert: TrunklineNoLeader
        expr: absent(trunkline_is_leader == 1)
        for: 30s
        labels: { severity: page }
        annotations: { summary: "No replica leads, so nothing can land" }
      - alert: TrunklineLandsRefused
        # The second part counts the lands that reach no replica, or that a node refuses unread.
        expr: >
          sum(rate(trunkline_lands_total{verdict=~"overloaded|unavailable"}[1m]))
            > 0.05 * sum(rate(trunkline_lands_total[1m]))
          or sum(rate(trunkline_http_requests_total{route=~".*/(land|submit|draft-submit)", status=~"429|5.."}[1m]))
            > 0.05 * sum(rate(trunkline_http_requests_total{route=~".*/(land|submit|draft-submit)"}[1m]))
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Over 5% of lands are told to try again" }
      - alert: TrunklineLandsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(trunkline_land_seconds_bucket[5m]))) > 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "One land in a hundred takes over a second" }
      - alert: TrunklineWriteBehindBacklog
        expr: max(trunkline_write_behind_backlog_bytes) > 1e9
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The blob store is not keeping up; at 4 GiB, lands are refused" }

  - name: misses flooding the store
    rules:
      - alert: TrunklineStoreFlooded
        # Set this to about half of what your store can serve.
        expr: sum(rate(trunkline_store_reads_total[1m])) > 3000
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Cache misses are flooding the blob store" }
      - alert: TrunklineStoreFailing
        expr: sum(rate(trunkline_store_errors_total[1m])) > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Requests to the blob store fail" }
      - alert: TrunklineOneStoreDown
        expr: min by (store) (trunkline_store_up) == 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "One of the two blob stores is down" }
      - alert: TrunklineSingleCopies
        expr: max(trunkline_content_copies) == 1
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Some contents are in only one region" }

  - name: derivation lagging
    rules:
      - alert: TrunklineDerivationLagging
        expr: trunkline_derivation_lag_lands > 5000
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Trees are far behind the log on {{ $labels.instance }}" }
      - alert: TrunklineGitGatewayBehind
        expr: trunkline_git_trunk_lag > 5000
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The whole trunk's Git repository is far behind on {{ $labels.instance }}" }
      - alert: TrunklineGitIndexWrong
        expr: increase(trunkline_git_index_mismatches_total[1h]) > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} disagreed with the Git index, and has emptied it" }

  - name: nodes
    rules:
      - alert: TrunklineNodeDown
        expr: up{job="trunkline"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is down" }
      - alert: TrunklineNodeNotReady
        expr: trunkline_ready == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} runs, but serves nothing" }
      - alert: TrunklineReplicaBehind
        expr: scalar(max(trunkline_head)) - trunkline_head > 5000
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is far behind the leader" }
      - alert: TrunklineCertificateExpiring
        expr: trunkline_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: { severity: ticket }
        annotations: { summary: "The certificate of {{ $labels.instance }} expires within 60 days" }
      - alert: TrunklineAuthorityExpiring
        expr: min(trunkline_authority_expiry_timestamp_seconds) - time() < 180 * 86400
        labels: { severity: ticket }
        annotations: { summary: "The certificate of the cluster's authority expires within 180 days" }
      - alert: TrunklineStoreDamaged
        expr: sum(trunkline_store_damaged_total) > 0
        labels: { severity: page }
        annotations: { summary: "The blob store gave a damaged object; run trunkline verify" }

  - name: disks filling
    rules:
      - alert: TrunklineDiskFilling
        expr: trunkline_disk_free_bytes / trunkline_disk_size_bytes < 0.15
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Under 15% of the {{ $labels.disk }} disk is free on {{ $labels.instance }}" }
      - alert: TrunklineInodesRunningOut
        expr: trunkline_disk_free_inodes / trunkline_disk_inodes < 0.15
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Under 15% of the {{ $labels.disk }} disk's inodes are free on {{ $labels.instance }}" }
