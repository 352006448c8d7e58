# For `promtool test rules`. Three groups start at 3 GB. One stays there, one would reach its quota in
# about two years, and one in about five months.
rule_files: [alerts.yml]
evaluation_interval: 1h
tests:
  - interval: 1h
    input_series:
      - { series: 'tessera_metadata_used_bytes{group="1"}', values: 3e9x100 }
      - { series: 'tessera_metadata_used_bytes{group="2"}', values: 3e9+3e5x100 }
      - { series: 'tessera_metadata_used_bytes{group="3"}', values: 3e9+15e5x100 }
    promql_expr_test:
      - eval_time: 96h
        expr: count by (group) (ALERTS{alertname="TesseraMetadataFilling", alertstate="firing"})
        exp_samples: [{ labels: '{group="3"}', value: 1 }]
