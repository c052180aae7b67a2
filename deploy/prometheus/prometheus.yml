# Each gateway serves the metrics of every node.
rule_files: [alerts.yml]

scrape_configs:
  - job_name: keelhaul
    scheme: https
    # Only the gateways' own authority may vouch for a server that is shown a key.
    tls_config: { ca_file: /etc/prometheus/keelhaul/ca.pem }
    # A read-only key of the venue's. Without one, only the series that name a broker are missing.
    authorization: { credentials_file: /etc/prometheus/keelhaul/key }
    static_configs:
      - targets: [front1.example.com:7400, front2.example.com:7400]
