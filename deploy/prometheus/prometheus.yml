# Scrapes the node on this machine. List further targets if their --metrics address is reachable.
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: nareva
    scrape_interval: 30s
    static_configs:
      - targets: ["127.0.0.1:9464"]
