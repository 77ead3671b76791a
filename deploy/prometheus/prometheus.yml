# List the --metrics address of each node. The systemd units use port 9465 for a regional replica,
# 9466 for a national replica and 9467 for a key holder.
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: nareva
    scrape_interval: 30s
    static_configs:
      - targets: ["127.0.0.1:9466"]
  # Across an untrusted network, scrape a replica's read API with a reader of the scope status:
  # - job_name: nareva-replicas
  #   scheme: https
  #   authorization: {credentials_file: /etc/prometheus/nareva.token}
  #   static_configs:
  #     - targets: ["national-0.example.org:7402"]
