rule_files:
  - alerts.yml

scrape_configs:
  - job_name: trunkline
    scrape_interval: 10s
    scheme: https
    # Add `tls_config: {ca_file: ...}` with the cluster's keys/ca.pem. /metrics needs no token.
    static_configs:
      - targets:
          - replica-1.example.com:7400
          - replica-2.example.com:7400
          - replica-3.example.com:7400
          - replica-4.example.com:7400
          - replica-5.example.com:7400
          - eu-1.example.com:7400
          - eu-2.example.com:7400
          - us-1.example.com:7400
          - us-2.example.com:7400
          - git-1.example.com:7400
          - search-1.example.com:7400
