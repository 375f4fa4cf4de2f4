snapshots:
  - name: history
    relation: source('public', 'orders')
    config: { unique_key: id, strategy: check, check_cols: [cents] }
