# promtool test rules deploy/prometheus/alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a stalled federation alerts until it is paused
    interval: 1m
    input_series:
      - {series: 'nareva_latest_version{node="national-0"}', values: 0+1x70 70x130}
      - {series: 'nareva_paused{node="national-0"}', values: 0x170 1x30}
      - {series: 'nareva_round{role="national"}', values: 80x200}
      - {series: nareva_max_rounds, values: 0x200}
    alert_rule_test:
      - {eval_time: 100m, alertname: NarevaNoNewVersion, exp_alerts: []}
      - eval_time: 150m
        alertname: NarevaNoNewVersion
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: No version was saved for an hour.}
      - {eval_time: 190m, alertname: NarevaNoNewVersion, exp_alerts: []}
  - name: a federation that reached max_rounds does not alert
    interval: 1m
    input_series:
      - {series: nareva_latest_version, values: 5x100}
      - {series: 'nareva_round{role="national"}', values: 5x100}
      - {series: nareva_max_rounds, values: 5x100}
    alert_rule_test:
      - {eval_time: 90m, alertname: NarevaNoNewVersion, exp_alerts: []}
  - name: a failover does not alert, and a lost quorum does
    interval: 1m
    input_series:
      - {series: 'nareva_leader{group="north", node="a"}', values: 1 1 0x10}
      - {series: 'nareva_leader{group="north", node="b"}', values: 0 0 0 1 1 1 0x6}
    alert_rule_test:
      - {eval_time: 5m, alertname: NarevaNoLeader, exp_alerts: []}
      - eval_time: 10m
        alertname: NarevaNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, group: north}
            exp_annotations: {summary: Group north has no leader.}
  - name: a certificate alerts 30 days before its expiry and after it, until any node knows its renewal
    interval: 1m
    input_series:
      # 30 days and 10 minutes
      - {series: 'nareva_certificate_expiry_timestamp_seconds{node="national-0", member="national-0", kind="https"}', values: 2592600x40}
      - {series: 'nareva_certificate_expiry_timestamp_seconds{node="keyholder-0", member="keyholder-0", kind="roster"}', values: 600x40}
      - {series: 'nareva_certificate_expiry_timestamp_seconds{node="national-0", member="keyholder-0", kind="roster"}', values: 600x20 63072000x20}
    alert_rule_test:
      - {eval_time: 5m, alertname: NarevaCertificateExpired, exp_alerts: []}
      - eval_time: 5m
        alertname: NarevaCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, member: keyholder-0, kind: roster}
            exp_annotations: {summary: The roster certificate of keyholder-0 expires within 30 days.}
      - eval_time: 15m
        alertname: NarevaCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, member: national-0, kind: https}
            exp_annotations: {summary: The https certificate of national-0 expires within 30 days.}
      - eval_time: 15m
        alertname: NarevaCertificateExpired
        exp_alerts:
          - exp_labels: {severity: critical, member: keyholder-0, kind: roster}
            exp_annotations: {summary: The roster certificate of keyholder-0 has expired.}
      - {eval_time: 30m, alertname: NarevaCertificateExpired, exp_alerts: []}
  - name: a problem with a site's records alerts until it is corrected
    interval: 1m
    input_series:
      - {series: 'nareva_site_records_stale{node="site-0"}', values: 1x40 0x10}
      - {series: 'nareva_site_records_unavailable{node="site-0"}', values: 1x40 0x10}
      - {series: 'nareva_site_records_partial{node="site-0"}', values: 1x40 0x10}
    alert_rule_test:
      - eval_time: 35m
        alertname: NarevaSiteRecordsStale
        exp_alerts:
          - exp_labels: {severity: warning, node: site-0}
            exp_annotations: {summary: "site-0 rejected its changed records file, and trains on the previous one. Its log has the cause."}
      - {eval_time: 45m, alertname: NarevaSiteRecordsStale}
      - eval_time: 35m
        alertname: NarevaSiteRecordsUnavailable
        exp_alerts:
          - exp_labels: {severity: critical, node: site-0}
            exp_annotations: {summary: "site-0 has no valid records, and declines every round. Its log has the cause."}
      - {eval_time: 45m, alertname: NarevaSiteRecordsUnavailable}
      - eval_time: 35m
        alertname: NarevaSiteRecordsPartial
        exp_alerts:
          - exp_labels: {severity: info, node: site-0}
            exp_annotations: {summary: "site-0 skips invalid rows of its records file. Run nareva doctor."}
      - {eval_time: 45m, alertname: NarevaSiteRecordsPartial}
