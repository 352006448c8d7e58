# For `promtool test rules`. All is well for ten minutes, and then everything goes wrong at once.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="tessera", instance="a"}', values: 1x10 0x3000 }
      - { series: tessera_node_unready, values: 0x10 1x3000 }
      - { series: 'tessera_http_requests_total{status="200"}', values: 0+1000x3010 }
      - { series: 'tessera_http_requests_total{status="507"}', values: 0x10 20+20x3000 }
      - { series: tessera_http_failed_bodies_total, values: 0x10 1+1x3000 }
      - { series: 'tessera_http_first_byte_seconds_bucket{route="/a/resolve/b", le="1"}', values: 0+100x10 1000x3000 }
      - { series: 'tessera_http_first_byte_seconds_bucket{route="/a/resolve/b", le="8"}', values: 0+100x3010 }
      - { series: 'tessera_http_first_byte_seconds_bucket{route="/a/resolve/b", le="+Inf"}', values: 0+100x3010 }
      - { series: tessera_metadata_get_failures_total, values: 0x10 60+60x3000 }
      - { series: tessera_metadata_commit_failures_total, values: 0x3010 }
      - { series: 'tessera_metadata_problems{group="1"}', values: 0x10 1x3000 }
      - { series: 'tessera_metadata_used_bytes{group="1"}', values: 1e9x10 7e9x3000 }
      - { series: 'tessera_objects_seconds_count{cell="0"}', values: 0+100x3010 }
      - { series: 'tessera_objects_failures_total{cell="0"}', values: 0x10 10+10x3000 }
      - { series: tessera_copies_waiting_bytes, values: 1e6x3010 }
      - { series: tessera_copies_wait_seconds, values: 2x10 120x3000 }
      - { series: tessera_copies_lost_cells, values: 0x10 1x3000 }
      - { series: 'tessera_estate_packs{state="damaged"}', values: 0x10 1x3000 }
      - { series: tessera_disks_silent, values: 0x10 2x3000 }
      - { series: tessera_disks_short_volumes, values: 0x10 9x3000 }
      - { series: tessera_disks_missing_places, values: 0x3010 }
      - { series: tessera_disks_endangered_volumes, values: 0x10 3x3000 }
      - { series: tessera_disks_free_bytes, values: 5e12x10 1e12x3000 }
      - { series: tessera_disks_size_bytes, values: 1e13x3010 }
      - { series: tessera_gc_runs_total, values: 0x10 1x3000 }
      - { series: tessera_gc_failures_total, values: 0x10 1x3000 }
      - { series: tessera_gc_held_back_bytes, values: 0x10 5x3000 }
      - { series: tessera_backup_newest_timestamp_seconds, values: 0x3010 }
      - { series: tessera_legacy_unreachable, values: 0x10 1x3000 }
      - { series: tessera_legacy_denies, values: 0x10 1x3000 }
      - { series: tessera_migration_failed_jobs_total, values: 0x10 1+1x3000 }
    promql_expr_test:
      - { eval_time: 10m, expr: 'ALERTS{alertstate="firing"}', exp_samples: [] }
      - eval_time: 50h
        expr: count(ALERTS{alertstate="firing"})
        exp_samples: [{ labels: "{}", value: 22 }]
  # Hourly backups are made for five hours, fail for five, and are then turned off.
  - interval: 1m
    input_series:
      - { series: tessera_backup_newest_timestamp_seconds, values: 0x59 3600x59 7200x59 10800x59 14400x500 }
      - { series: tessera_backup_interval_seconds, values: 3600x600 0x100 }
    promql_expr_test:
      - { eval_time: 5h, expr: ALERTS, exp_samples: [] }
      - eval_time: 7h
        expr: count(ALERTS{alertstate="firing", alertname="TesseraBackupTooOld"})
        exp_samples: [{ labels: "{}", value: 1 }]
      - { eval_time: 11h, expr: ALERTS, exp_samples: [] }
