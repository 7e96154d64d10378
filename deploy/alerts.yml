# Prometheus alert rules. They assume that every node's /metrics is scraped under the job "pinrank".
# docs/operations/administration.md has the remedy for each cause.
groups:
  - name: pinrank
    rules:
      - alert: PinrankFailing
        expr: max by (job, cause) (pinrank_problem) == 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Requests fail because of {{ $labels.cause }}; run `pinrank status`"
      - alert: PinrankDegraded
        expr: max by (job, cause) (pinrank_problem) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The cluster is degraded by {{ $labels.cause }}; run `pinrank status`"
      - alert: PinrankUnreachable
        expr: absent(pinrank_state{job="pinrank"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node reports its state
      - alert: PinrankCatalogSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(pinrank_catalog_call_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Calls to etcd take more than 0.5 s; check its disks
      - alert: PinrankRequestErrors
        expr: >-
          sum by (job) (rate(pinrank_request_seconds_count{status=~"UNAVAILABLE|OVERLOADED|INTERNAL|DATA_CORRUPTED|COMMIT_UNKNOWN"}[5m]))
          / sum by (job) (rate(pinrank_request_seconds_count[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 1% of the requests fail through no fault of the client
      - alert: PinrankOldLease
        expr: max by (job) (pinrank_oldest_lease_age_seconds) > 2 * 86400
        labels: {severity: warning}
        annotations:
          summary: A lease has kept deleted rows on disk for two days; run `pinrank lease list`
