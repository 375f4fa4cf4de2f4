# Example alerts for Prometheus. They assume a job called "deltrie" that scrapes every node, at least every 15 s.
groups:
  - name: deltrie
    rules:
      - alert: DeltrieStopped
        expr: (max(deltrie_ready) or vector(0)) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No node is committing ticks. If any is running, its console says what it waits for."}
      - alert: DeltrieDataOutOfReach
        expr: max(deltrie_shards_missing) > 0
        labels: {severity: page}
        annotations: {summary: "No good copy of {{ $value }} shards can be reached. Bring back a node that held them."}
      - alert: DeltrieRefusesWrites
        expr: max(deltrie_ready) == 1 and max(deltrie_taking_writes) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Writes are refused, for want of memory, disk or machines."}
      - alert: DeltrieBehind
        expr: min(deltrie_freshness_seconds) > 2
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Writes take {{ $value | humanizeDuration }} to reach their views. The console names the cause."}
      - alert: DeltrieConnectorStopped
        expr: max by (kind, name) (deltrie_connector_stopped + deltrie_connector_stopped_tables) > 0
        labels: {severity: page}
        annotations: {summary: "The {{ $labels.kind }} {{ $labels.name }}, or one of its tables, has stopped. The console says why."}
      - alert: DeltrieConnectorBehind
        expr: max by (kind, name) (deltrie_connector_lag_seconds) > 60
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The {{ $labels.kind }} {{ $labels.name }} is {{ $value | humanizeDuration }} behind."}
      - alert: DeltrieNodeDown
        expr: up{job="deltrie"} == 0 or deltrie_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} takes no part in the cluster."}
      - alert: DeltrieShortOfCopies
        expr: max(deltrie_shards_short_of_copies and on (instance) deltrie_ready == 1) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} shards have too few copies, and repair has not mended that."}
      - alert: DeltrieMemoryRunningOut
        expr: deltrie_resident_bytes / (deltrie_memory_limit_bytes > 0) > 0.7
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory."}
      - alert: DeltrieMergingBehind
        expr: deltrie_worker_stored_bytes - 3 * deltrie_worker_live_bytes > 64 * 2^20
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "A worker of {{ $labels.instance }} stores over 3 times what is live."}
      - alert: DeltrieViewFailed
        expr: max by (relation) (deltrie_arrangement_failed) == 1
        labels: {severity: page}
        annotations: {summary: "The view {{ $labels.relation }} has failed. Reading it says why."}
      - alert: DeltrieViewUnreadable
        expr: max by (view) (deltrie_view_failed) == 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The view {{ $labels.view }} can't be read. Reading it says why."}
      # Raise the 0 if your producers often send a retraction before its insertion.
      - alert: DeltrieNegativeRows
        expr: sum by (relation) (deltrie_negative_rows{relation!=""}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Rows of {{ $labels.relation }} were retracted more often than inserted."}
      - alert: DeltriePasswordsBeingGuessed
        expr: sum(rate(deltrie_refused_sign_ins_total[5m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Sign-ins keep being refused. The nodes' logs name the clients' addresses."}
