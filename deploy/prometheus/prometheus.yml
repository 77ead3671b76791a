# List the --metrics address of each node. The systemd units use port 9465 for a regional replica,
# 9466 for a national replica and 9467 for a key holder.
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: nareva
    scrape_interval: 30s
    static_configs:
      - targets: ["127.0.0.1:9466"]
