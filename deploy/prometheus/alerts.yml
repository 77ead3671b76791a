# The time ranges assume the default period of 20 minutes.
groups:
  # Any Prometheus that scrapes a node can evaluate these.
  - name: nareva-node
    rules:
      - alert: NarevaNodeDown
        expr: up{job="nareva"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: NarevaNoMetrics
        expr: absent(nareva_ready) or (absent(nareva_leader) and on () up{job="nareva"} == 0)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Every replica or every node that this Prometheus scrapes is down."}
      - alert: NarevaNodeNotReady
        expr: nareva_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is not ready. Its log names the peer that it waits for."}
      - alert: NarevaCertificateExpiring
        expr: (max by (member, kind) (nareva_certificate_expiry_timestamp_seconds) - time() >= 0) < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The HTTPS certificate of {{ $labels.member }} expires within 30 days."}
      - alert: NarevaCertificateExpired
        expr: max by (member, kind) (nareva_certificate_expiry_timestamp_seconds) < time()
        labels: {severity: critical}
        annotations: {summary: "The HTTPS certificate of {{ $labels.member }} has expired."}
      - alert: NarevaDiskLow
        expr: nareva_disk_free_bytes / nareva_disk_size_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has under 10% of its disk free."}
      - alert: NarevaStepFailing
        expr: increase(nareva_step_failures_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} keeps retrying a step. Its log has the cause."}
      - alert: NarevaSiteRefused
        expr: increase(nareva_refusals_total{subject="site", reason!~"BUDGET_EXHAUSTED|FAULT_SEARCH"}[1h]) > 1.5
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} repeatedly misses rounds: {{ $labels.reason }}."}
      - alert: NarevaSiteTrainingFailed
        expr: nareva_site_training_consecutive_failures > 0 or increase(nareva_site_training_failures_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} spent budget on noise alone, because its training failed or overran. Its log has the cause."}
      - alert: NarevaSiteTrainingLate
        expr: increase(nareva_site_training_late_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} overran its training duration under the patient unit, which no noise hides."}
      - alert: NarevaSiteReleaseDamaged
        expr: nareva_site_damaged_release_timestamp_seconds > 0 and time() - nareva_site_damaged_release_timestamp_seconds < 86400
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} damaged a payload, sent nothing and restarted. Check its memory, disk and Java runtime."}
      - alert: NarevaSiteStorageUnavailable
        expr: nareva_site_storage_unavailable == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} declines every round, because its storage fails, hangs or is full."}
      - alert: NarevaSiteRecordsUnavailable
        expr: nareva_site_records_unavailable == 1
        for: 30m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} has no valid records, and declines every round. Its log has the cause."}
      - alert: NarevaSiteRecordsPartial
        expr: nareva_site_records_partial == 1
        labels: {severity: info}
        annotations: {summary: "{{ $labels.node }} skips invalid rows of its records file. Run nareva doctor."}
      - alert: NarevaSiteSpendInDoubt
        expr: nareva_site_spend_in_doubt == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} declines every round, because its spend is in doubt. Run nareva ledger."}
      - alert: NarevaSiteBudgetLow
        expr: nareva_site_releases_remaining < 72
        labels: {severity: info}
        annotations: {summary: "{{ $labels.node }} can pay for {{ $value }} more releases."}
  # These need every replica of a group in one Prometheus.
  - name: nareva-federation
    rules:
      - alert: NarevaNoLeader
        # A group that is down has no series. One that left the roster is not missed by the national leader.
        expr: |
          max by (group) (nareva_leader) == 0
          or (
            max by (group) (last_over_time(nareva_leader[1d]))
            unless max by (group) (nareva_leader)
            unless on () nareva_connected_children >= nareva_roster_regions
          )
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Group {{ $labels.group }} has no leader."}
      - alert: NarevaLeaderUnstable
        expr: sum by (group) (increase(nareva_elections_won_total[15m])) > 5
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} keeps changing its leader."}
      - alert: NarevaNationalTierDown
        expr: |
          max(nareva_leader{role="region"}) == 1
          unless max(nareva_upstream_reachable{role="region"}) == 1
          unless max(nareva_leader{role="national"}) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No region reaches a national leader."}
      - alert: NarevaRegionDown
        expr: min(nareva_roster_regions - nareva_connected_children and nareva_leader == 1) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The national leader does not hear {{ $value }} of the regions. The status command shows which."}
      - alert: NarevaTooFewKeyHolders
        expr: |
          max(nareva_upstream_reachable{role="national"} and nareva_leader == 1) == 0
          or (
            (max(nareva_leader{role="national"}) == 1 or count(last_over_time(nareva_ready{role="key_holder"}[1d])))
            unless sum(nareva_ready{role="key_holder"}) >= 5
            unless max(nareva_upstream_reachable{role="national"}) == 1
          )
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Fewer than 5 key holders are up, so no round can be saved."}
      - alert: NarevaNoNewVersion
        expr: |
          max(nareva_latest_version) == max(nareva_latest_version offset 1h)
          unless max(nareva_paused) == 1
          unless max(nareva_finished) == 1
          unless max(nareva_round{role="national"}) >= (max(nareva_max_rounds) > 0)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "No version was saved for an hour."}
      - alert: NarevaTrainingPaused
        expr: max(nareva_paused) == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Training is paused. The status command shows why."}
      - alert: NarevaPaidRoundsWasted
        expr: max(nareva_unserved_paid_rounds) >= 3
        labels: {severity: critical}
        annotations: {summary: "Sites paid for {{ $value }} rounds in a row without a served version, so rounds open less often."}
      - alert: NarevaManyTrainersFail
        expr: max(nareva_trainer_failure_evidence) >= 1
        labels: {severity: critical}
        annotations: {summary: "Training paused itself, because the trainers of many sites fail."}
      - alert: NarevaIntegrityFailure
        expr: increase(nareva_refusals_total{role="national", subject="round", reason="INTEGRITY_FAILURE"}[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "A total failed its integrity check, so a site or a region is faulty."}
      - alert: NarevaRoundsRefused
        expr: sum by (group, reason) (increase(nareva_refusals_total{subject="round"}[1h])) > 1.5
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} repeatedly refuses rounds: {{ $labels.reason }}."}
      - alert: NarevaSharesUnopenable
        expr: sum(increase(nareva_unopenable_shares_total[1h])) > 0
        labels: {severity: warning}
        annotations: {summary: "A key holder or a site is faulty. The national leader's log names both."}
      - alert: NarevaSiteBarred
        expr: max(nareva_barred_sites) > 0
        labels: {severity: warning}
        annotations: {summary: "A site is barred until an operator readmits it."}
