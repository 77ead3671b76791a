# promtool test rules deploy/prometheus/alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: the third paid round without a version alerts
    interval: 1m
    input_series:
      - {series: nareva_unserved_paid_rounds, values: 0 1 2 3 0}
    alert_rule_test:
      - {eval_time: 2m, alertname: NarevaPaidRoundsWasted, exp_alerts: []}
      - eval_time: 3m
        alertname: NarevaPaidRoundsWasted
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Sites paid for 3 rounds in a row without a served version, so rounds open less often."}
      - {eval_time: 4m, alertname: NarevaPaidRoundsWasted, exp_alerts: []}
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
  - name: an HTTPS certificate alerts 30 days before its expiry and after it, until it is replaced
    interval: 1m
    input_series:
      # 30 days and 10 minutes
      - {series: 'nareva_certificate_expiry_timestamp_seconds{node="national-0", member="national-0", kind="https"}', values: 2592600x40}
      - {series: 'nareva_certificate_expiry_timestamp_seconds{node="national-1", member="national-1", kind="https"}', values: 600x20 63072000x20}
    alert_rule_test:
      - {eval_time: 5m, alertname: NarevaCertificateExpired, exp_alerts: []}
      - eval_time: 5m
        alertname: NarevaCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, member: national-1, kind: https}
            exp_annotations: {summary: The HTTPS certificate of national-1 expires within 30 days.}
      - eval_time: 15m
        alertname: NarevaCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, member: national-0, kind: https}
            exp_annotations: {summary: The HTTPS certificate of national-0 expires within 30 days.}
      - eval_time: 15m
        alertname: NarevaCertificateExpired
        exp_alerts:
          - exp_labels: {severity: critical, member: national-1, kind: https}
            exp_annotations: {summary: The HTTPS certificate of national-1 has expired.}
      - {eval_time: 30m, alertname: NarevaCertificateExpired, exp_alerts: []}
  - name: a problem with a site's records alerts until it is corrected
    interval: 1m
    input_series:
      - {series: 'nareva_site_records_unavailable{node="site-0"}', values: 1x40 0x10}
      - {series: 'nareva_site_records_partial{node="site-0"}', values: 1x40 0x10}
    alert_rule_test:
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
  - name: a spend in doubt alerts until it is resolved
    interval: 1m
    input_series:
      - {series: 'nareva_site_spend_in_doubt{node="site-0"}', values: 1x5 0x5}
    alert_rule_test:
      - eval_time: 1m
        alertname: NarevaSiteSpendInDoubt
        exp_alerts:
          - exp_labels: {severity: critical, node: site-0}
            exp_annotations: {summary: "site-0 declines every round, because its spend is in doubt. Run nareva ledger."}
      - {eval_time: 8m, alertname: NarevaSiteSpendInDoubt}
  - name: no node has ever answered
    interval: 1m
    input_series:
      - {series: 'up{job="nareva"}', values: 0x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: NarevaNoMetrics
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Every replica or every node that this Prometheus scrapes is down."}
  - name: every replica stops while a key holder runs
    interval: 1m
    input_series:
      - {series: 'nareva_leader{role="national", group="national"}', values: 1x9 stale}
      - {series: 'up{job="nareva"}', values: 1x9 0x10}
      - {series: 'nareva_ready{role="key_holder"}', values: 1x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: NarevaNoMetrics, exp_alerts: []}
      - eval_time: 13m
        alertname: NarevaNoMetrics
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Every replica or every node that this Prometheus scrapes is down."}
  - name: the whole national tier stops, and stays down for two days
    interval: 1m
    input_series:
      - {series: 'nareva_leader{role="national", group="national"}', values: 1x9 stale}
      - {series: 'nareva_leader{role="region", group="north"}', values: 1x3000}
      - {series: 'nareva_upstream_reachable{role="region", group="north"}', values: 1x9 0x3000}
    alert_rule_test:
      - {eval_time: 9m, alertname: NarevaNoLeader, exp_alerts: []}
      - {eval_time: 9m, alertname: NarevaNationalTierDown, exp_alerts: []}
      - eval_time: 13m
        alertname: NarevaNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, group: national}
            exp_annotations: {summary: "Group national has no leader."}
      - eval_time: 48h
        alertname: NarevaNationalTierDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No region reaches a national leader."}
  - name: a region's own Prometheus is quiet while it reaches the national tier
    interval: 1m
    input_series:
      - {series: 'nareva_leader{role="region", group="north"}', values: 1x10}
      - {series: 'nareva_ready{role="region", group="north"}', values: 1x10}
      - {series: 'nareva_upstream_reachable{role="region", group="north"}', values: 1x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: NarevaNoMetrics, exp_alerts: []}
      - {eval_time: 9m, alertname: NarevaNationalTierDown, exp_alerts: []}
      - {eval_time: 9m, alertname: NarevaTooFewKeyHolders, exp_alerts: []}
  - name: a whole region stops, and alerts until it leaves the roster
    interval: 1m
    input_series:
      - {series: 'nareva_leader{role="region", group="north"}', values: 1x9 stale}
      - {series: 'nareva_leader{role="national", group="national"}', values: 1x30}
      - {series: 'nareva_connected_children{role="national", group="national"}', values: 2x9 1x20}
      - {series: 'nareva_roster_regions{role="national", group="national"}', values: 2x19 1x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: NarevaRegionDown, exp_alerts: []}
      - eval_time: 13m
        alertname: NarevaNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, group: north}
            exp_annotations: {summary: "Group north has no leader."}
      - eval_time: 13m
        alertname: NarevaRegionDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The national leader does not hear 1 of the regions. The status command shows which."}
      - {eval_time: 21m, alertname: NarevaNoLeader, exp_alerts: []}
      - {eval_time: 21m, alertname: NarevaRegionDown, exp_alerts: []}
  - name: all scraped key holders stop
    interval: 1m
    input_series:
      - {series: 'nareva_ready{role="key_holder", node="a"}', values: 1x9 stale}
      - {series: 'nareva_ready{role="key_holder", node="b"}', values: 1x9 stale}
      - {series: 'nareva_ready{role="key_holder", node="c"}', values: 1x9 stale}
      - {series: 'nareva_ready{role="key_holder", node="d"}', values: 1x9 stale}
      - {series: 'nareva_ready{role="key_holder", node="e"}', values: 1x9 stale}
    alert_rule_test:
      - {eval_time: 9m, alertname: NarevaTooFewKeyHolders, exp_alerts: []}
      - eval_time: 13m
        alertname: NarevaTooFewKeyHolders
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Fewer than 5 key holders are up, so no round can be saved."}
  - name: the national leader loses the quorum of key holders that are not scraped
    interval: 1m
    input_series:
      - {series: 'nareva_leader{role="national", group="national"}', values: 1x20}
      - {series: 'nareva_upstream_reachable{role="national", group="national"}', values: 1x9 0x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: NarevaTooFewKeyHolders, exp_alerts: []}
      - eval_time: 13m
        alertname: NarevaTooFewKeyHolders
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Fewer than 5 key holders are up, so no round can be saved."}
  - name: a federation that exhausted its budget does not alert
    interval: 1m
    input_series:
      - {series: 'nareva_latest_version', values: 5x100}
      - {series: 'nareva_finished', values: 1x100}
    alert_rule_test:
      - {eval_time: 90m, alertname: NarevaNoNewVersion, exp_alerts: []}
  - name: unavailable storage alerts its site
    interval: 1m
    input_series:
      - {series: 'nareva_site_storage_unavailable{node="a"}', values: 0x9 1x10}
    alert_rule_test:
      - {eval_time: 11m, alertname: NarevaSiteStorageUnavailable, exp_alerts: []}
      - eval_time: 13m
        alertname: NarevaSiteStorageUnavailable
        exp_alerts:
          - exp_labels: {severity: critical, node: a}
            exp_annotations: {summary: "a declines every round, because its storage fails, hangs or is full."}
  - name: an overrun under the patient unit alerts its site
    interval: 1m
    input_series:
      - {series: 'nareva_site_training_late_total{node="a"}', values: 0x9 1x100}
    alert_rule_test:
      - {eval_time: 9m, alertname: NarevaSiteTrainingLate, exp_alerts: []}
      - eval_time: 10m
        alertname: NarevaSiteTrainingLate
        exp_alerts:
          - exp_labels: {severity: critical, node: a}
            exp_annotations: {summary: "a overran its training duration under the patient unit, which no noise hides."}
  - name: one failed training alerts its site, and many alert the consortium
    interval: 1m
    input_series:
      - {series: 'nareva_site_training_failures_total{node="a"}', values: 0x9 1x100}
      - {series: 'nareva_site_training_consecutive_failures{node="a"}', values: 0x9 1x19 0x80}
      - {series: 'nareva_trainer_failure_evidence', values: 0.01x9 1x100}
    alert_rule_test:
      - {eval_time: 9m, alertname: NarevaSiteTrainingFailed, exp_alerts: []}
      - {eval_time: 9m, alertname: NarevaManyTrainersFail, exp_alerts: []}
      - eval_time: 10m
        alertname: NarevaSiteTrainingFailed
        exp_alerts:
          - exp_labels: {severity: critical, node: a}
            exp_annotations: {summary: "a spent budget on noise alone, because its training failed or overran. Its log has the cause."}
      - eval_time: 10m
        alertname: NarevaManyTrainersFail
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Training paused itself, because the trainers of many sites fail."}
      - {eval_time: 90m, alertname: NarevaSiteTrainingFailed, exp_alerts: []}
