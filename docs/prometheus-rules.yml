# Example alert rules for Prometheus. They expect the job to be called "windsnap".
# Each headquarters machine reports the same farms, so the rules merge their answers.
groups:
  - name: windsnap
    rules:
      - alert: WindsnapNotAnswering
        expr: up{job="windsnap"} == 0 or windsnap_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is not working. Run windsnap doctor on it."}
      - alert: WindsnapLinkDown
        expr: max by (farm) (windsnap_link_up) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Farm {{ $labels.farm }} is not connected, so its alerts are not reaching headquarters."}
      - alert: WindsnapMachineDown
        expr: max by (farm, machine) (windsnap_machine_live) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.machine }} (farm {{ $labels.farm }}) is down. Start, replace or retire it."}
      - alert: WindsnapMachineProblem
        expr: max by (farm, machine) (windsnap_machine_problems) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.machine }} (farm {{ $labels.farm }}) has a problem. windsnap fleet says which."}
      - alert: WindsnapSensorsMissing
        expr: >
          sum by (farm) (max by (farm, machine) (windsnap_sensors_seen))
          < 0.95 * sum by (farm) (max by (farm, machine) (windsnap_sensors_expected))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Over 5% of the sensors of farm {{ $labels.farm }} are silent. Check its gateways."}
      - alert: WindsnapRulesBehind
        expr: max by (farm) (windsnap_horizon_lag_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A rule at farm {{ $labels.farm }} is over a minute behind."}
      - alert: WindsnapBudgetNearlySpent
        expr: max by (farm, machine) (windsnap_outbox_bytes / (windsnap_outbox_budget_bytes > 0)) > 0.8
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.machine }} (farm {{ $labels.farm }}) will soon drop data that snapshots need."}
      - alert: WindsnapBacklogOld
        expr: time() - max by (farm) (windsnap_backlog_oldest_timestamp_seconds > 0) > 1800
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Farm {{ $labels.farm }} has snapshots that have waited over half an hour for the link."}
      - alert: WindsnapPicturesSlow
        expr: histogram_quantile(0.9, max by (le) (rate(windsnap_time_to_picture_seconds_bucket[30m]))) > 270
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Over a tenth of snapshots take more than 5 minutes to complete."}
      - alert: WindsnapClockOff
        expr: max by (farm, machine) (abs(windsnap_clock_offset_seconds)) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.machine }} (farm {{ $labels.farm }}) is off. Check its time server."}
      - alert: WindsnapDiskLow
        expr: windsnap_disk_free_bytes / windsnap_disk_size_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has less than a tenth of its disk free."}
      - alert: WindsnapBackupOld
        expr: time() - max(windsnap_backup_timestamp_seconds > 0) > 3 * 3600
        labels: {severity: warning}
        annotations: {summary: "Headquarters has not been backed up for three hours."}
      - alert: WindsnapCertificateNotRenewed
        expr: windsnap_certificate_expiry_timestamp_seconds - time() < 300 * 86400
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has failed to renew its certificate for a month."}
      - alert: WindsnapWebCertificateEnding
        expr: windsnap_web_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations: {summary: "The web certificate of {{ $labels.instance }} ends within 7 days."}
      - alert: WindsnapGatewayCertificateEnding
        expr: min by (farm) (windsnap_gateway_certificate_expiry_timestamp_seconds) - time() < 90 * 86400
        labels: {severity: warning}
        annotations: {summary: "A gateway certificate at farm {{ $labels.farm }} ends within 90 days."}
      - alert: WindsnapSamplesRefused
        expr: sum by (instance, protocol, reason) (rate(windsnap_ingest_refused_total[10m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps refusing {{ $labels.protocol }} input: {{ $labels.reason }}."}
