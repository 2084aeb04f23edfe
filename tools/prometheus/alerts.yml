# Alert rules for the output of `mppctl metrics`.
groups:
  - name: pg_mpp
    rules:
      - alert: MppCoordinatorDown
        expr: mpp_up == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator answers."
      - alert: MppShardUnavailable
        expr: mpp_unavailable_shards > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Statements fail; see mpp.lost_shards."
      - alert: MppShardsUnbalanced
        expr: mpp_unbalanced_shards > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Shards lack a replica or their leader; see mpp.balance."
      - alert: MppDataNodeDown
        expr: mpp_node_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Data node {{ $labels.node }} is down; see mpp.nodes."
      - alert: MppStandbyNotAttached
        expr: mpp_standby_attached == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The coordinator cannot be replaced; see mpp.standby."
      - alert: MppDiskNearlyFull
        expr: mpp_node_free_disk_bytes < mpp_node_stored_bytes / 5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} is nearly full."
      - alert: MppQueriesQueued
        expr: mpp_oldest_queued_query_seconds > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Queries wait for admission; see mpp.queries."
      - alert: MppSnapshotsRetainSpace
        expr: mpp_node_retained_bytes > 1e9 and mpp_node_retained_bytes > mpp_node_stored_bytes / 2
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Snapshots retain half of the data on {{ $labels.node }}; see mpp.live_snapshots."
      - alert: MppArchiveLags
        expr: mpp_archive_lag_seconds > 120
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A lost site would lose more than two minutes; see logs/archiver.log."
