# Prometheus alert rules. They expect a scrape job called "tessera" with every node's admin address.
# `runbook_url` is relative to the repository: put your own copy's address in front of it.
groups:
  - name: tessera
    rules:
      - alert: TesseraNodeDown
        expr: >
          up{job="tessera"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook_url: docs/operate/runbooks.md#tesseranodedown

      - alert: TesseraNodeUnready
        expr: >
          tessera_node_unready > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} runs, but says that clients should not be sent to it."
          runbook_url: docs/operate/runbooks.md#tesseranodeunready

      - alert: TesseraRequestsFailing
        expr: >
          sum(rate(tessera_http_requests_total{status=~"5.."}[5m]))
          / sum(rate(tessera_http_requests_total[5m])) > 0.01
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests fail."
          runbook_url: docs/operate/runbooks.md#tesserarequestsfailing

      - alert: TesseraDownloadsCutShort
        expr: >
          sum(increase(tessera_http_failed_bodies_total[10m])) > 0
        labels: { severity: page }
        annotations:
          summary: "Downloads were cut short because their bytes could not be had."
          runbook_url: docs/operate/runbooks.md#tesseradownloadscutshort

      - alert: TesseraResolveSlow
        expr: >
          histogram_quantile(0.99, sum by (le) (rate(tessera_http_first_byte_seconds_bucket{route=~".*/resolve/.*"}[5m]))) > 2
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Resolving a path takes {{ $value | humanizeDuration }}; at 10 s clients return stale files."
          runbook_url: docs/operate/runbooks.md#tesseraresolveslow

      - alert: TesseraMetadataFailing
        expr: >
          sum(rate(tessera_metadata_get_failures_total[5m]) + rate(tessera_metadata_commit_failures_total[5m])) > 0.1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Calls to etcd keep failing."
          runbook_url: docs/operate/runbooks.md#tesserametadatafailing

      - alert: TesseraMetadataUnsound
        expr: >
          max by (group) (tessera_metadata_problems) > 0
        labels: { severity: page }
        annotations:
          summary: "etcd group {{ $labels.group }} has lost writes or a member, is damaged, is full or is misconfigured."
          runbook_url: docs/operate/runbooks.md#tesserametadataunsound

      # The guard gives each group a quota of 8 GiB. Change both figures if you have raised it.
      - alert: TesseraMetadataFilling
        expr: >
          max by (group) (tessera_metadata_used_bytes) > 6 * 2^30
          or predict_linear(max by (group) (tessera_metadata_used_bytes)[14d:1h], 180 * 86400) > 8 * 2^30
        for: 1d
        labels: { severity: ticket }
        annotations:
          summary: "etcd group {{ $labels.group }} is three quarters full, or will be full within six months."
          runbook_url: docs/operate/runbooks.md#tesserametadatafilling

      - alert: TesseraCellFailing
        expr: >
          sum by (cell) (rate(tessera_objects_failures_total[5m]))
          / sum by (cell) (rate(tessera_objects_seconds_count[5m])) > 0.05
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanizePercentage }} of calls to cell {{ $labels.cell }} fail."
          runbook_url: docs/operate/runbooks.md#tesseracellfailing

      - alert: TesseraOneCopy
        expr: max(tessera_copies_waiting_bytes) and max(tessera_copies_wait_seconds) > 60
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanize }}B still have only one copy."
          runbook_url: docs/operate/runbooks.md#tesseraonecopy

      - alert: TesseraCellLost
        expr: max(tessera_copies_lost_cells) > 0
        labels: { severity: page }
        annotations:
          summary: "A cell is taken for lost, and its packs have one copy until they are copied anew."
          runbook_url: docs/operate/runbooks.md#tesseracelllost

      - alert: TesseraDisksShort
        expr: >
          max(tessera_disks_silent + tessera_disks_short_volumes + tessera_disks_missing_places) > 0
          or max(tessera_disks_survey_age_seconds) > 300
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "An own disk is silent, volumes or logs lack copies, or no worker is watching them."
          runbook_url: docs/operate/runbooks.md#tesseradisksshort

      - alert: TesseraDisksEndangered
        expr: max(tessera_disks_endangered_volumes) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} volumes have one copy that answers, or none."
          runbook_url: docs/operate/runbooks.md#tesseradisksendangered

      - alert: TesseraDisksFilling
        expr: max(tessera_disks_free_bytes) / max(tessera_disks_size_bytes) < 0.15
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the own disks is free."
          runbook_url: docs/operate/runbooks.md#tesseradisksfilling

      - alert: TesseraStoreFull
        expr: >
          sum(rate(tessera_http_requests_total{status="507"}[5m])) > 0
        labels: { severity: page }
        annotations:
          summary: "Uploads are refused for lack of room."
          runbook_url: docs/operate/runbooks.md#tesserastorefull

      - alert: TesseraDataDamaged
        expr: >
          max(tessera_estate_packs{state="damaged"}) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} packs are missing or corrupt."
          runbook_url: docs/operate/runbooks.md#tesseradatadamaged

      - alert: TesseraCollectionNotFinishing
        expr: >
          sum(increase(tessera_gc_runs_total[3d]))
          - sum(increase(tessera_gc_failures_total[3d])) < 0.5
        for: 2d
        labels: { severity: ticket }
        annotations:
          summary: "No collection has finished for days."
          runbook_url: docs/operate/runbooks.md#tesseracollectionnotfinishing

      - alert: TesseraCollectionCapped
        expr: >
          max(tessera_gc_held_back_bytes) > 0
        labels: { severity: ticket }
        annotations:
          summary: "A collection stopped at its cap, with {{ $value | humanize }}B of garbage left."
          runbook_url: docs/operate/runbooks.md#tesseracollectioncapped

      # Only workers state an interval. While none is up, the default of a day is assumed.
      - alert: TesseraBackupTooOld
        expr: >
          time() - max(tessera_backup_newest_timestamp_seconds)
          > 1.25 * ((max(tessera_backup_interval_seconds) or vector(86400)) > 0)
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "The metadata has no scheduled backup, or the newest is overdue."
          runbook_url: docs/operate/runbooks.md#tesserabackuptooold

      - alert: TesseraLegacyHubUnreachable
        expr: >
          sum(tessera_legacy_unreachable) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} nodes cannot use the legacy hub, so repositories that have not switched are unavailable."
          runbook_url: docs/operate/runbooks.md#tesseralegacyhubunreachable

      - alert: TesseraLegacyHubDenies
        expr: >
          max(tessera_legacy_denies) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The legacy hub says that repositories which it had do not exist."
          runbook_url: docs/operate/runbooks.md#tesseralegacyhubdenies

      - alert: TesseraMigrationStuck
        expr: >
          sum(increase(tessera_migration_failed_jobs_total[1h])) > 0
        for: 2h
        labels: { severity: ticket }
        annotations:
          summary: "Some repositories keep failing to migrate."
          runbook_url: docs/operate/runbooks.md#tesseramigrationstuck
