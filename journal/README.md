# Journal

Each entry records one design decision: the problem, the options with their measurements, and the wrong
guesses. Entries describe the code of their time; [the manual](../README.md#documentation) describes today's.
[bugs/](bugs/README.md) has one entry for each bug: the check that found it, its symptom, cause, fix and test.

## Architecture and operation

- [The overall architecture](architecture.md)
- [The statement pipeline](statement-pipeline.md)
- [The engine inside a PostgreSQL server](data-node-host.md)
- [Where a table's storage id, placement and keys live](table-catalog.md)
- [Extensible formats, the cluster version and the table design](extensible-formats.md)
- [Running the servers from anywhere, as an unprivileged user](runtime-and-mppctl.md)
- [Connections and flow control](node-connections.md)
- [Online backup](backup.md)
- [Backups in an object store, and continuous archiving](continuous-archive.md)
- [Object storage, and files as a lake has them](object-storage.md)
- [Restoring a dump of plain PostgreSQL](restoring-dumps.md)
- [Recovery on a full disk](full-disk-recovery.md)
- [Logical replication](logical-replication.md)
- [Applying subscriptions in batches](subscription-batches.md)
- [Statements that staging jobs and tools write](staging-statements.md)
- [Limits on one query's memory, disk and planning time](resource-limits.md)

## Transactions and replication

- [Row versions on a data node](row-versions.md)
- [Protecting every snapshot from cleanup](live-snapshots.md)
- [Retained snapshots](retained-snapshots.md)
- [Scanning the changes between two snapshots](change-scans.md)
- [Reading past states and cloning tables](read-as-of.md)
- [Matching aggregations against views](view-matching.md)
- [Views with mixed scales, truncated dates, subqueries and left joins](view-forms.md)
- [The query history, and advice on views](view-advice.md)
- [Reading an incremental view by name](named-views.md)
- [Copies and views in the main job](derived-main-job.md)
- [The main job on many machines, with copies and views](terabyte.md)
- [The catalog of copies and incremental views](derived-catalog.md)
- [Maintaining copies and incremental views](view-maintenance.md)
- [Views on many nodes, changed dimensions, and partitions](view-joins-and-partitions.md)
- [The change log, and reports on one node](change-log.md)
- [Reading a copy with its difference](reading-copies.md)
- [Why copies gained little, and a copy that a join prunes](sorted-copies.md)
- [Edge cases of copies](copy-edge-cases.md)
- [UPDATE, DELETE and row locks](row-locks.md)
- [Commit, recovery and replaced disks](commit-and-recovery.md)
- [Shards and voting replicas on the data node](shard-replication.md)
- [Writes and commits by shard](shard-writes.md)
- [The control plane of shards](shard-control.md)
- [Choosing replicas for reads](replica-reads.md)
- [Short faults](short-faults.md)
- [Mirrors and failover](mirrors.md), which shards have replaced
- [The standby coordinator](standby-coordinator.md)
- [Automatic promotion, and no stale reads](automatic-succession.md)
- [Witnesses for commit positions](witnesses.md)
- [One commit register in place of elections and old-disk checks](commit-register.md)
- [A coordinator and data nodes that are rolled back together](joint-rollback.md)
- [Costs that grew with the node count](flat-costs.md)
- [Commits during partial faults](partial-faults.md)
- [The cost of a round trip](round-trip-cost.md)
- [Key lookups and two-row transfers](short-transactions.md)

## Storage and writes

- [Segment encodings](segment-encodings.md)
- [The segment cache](segment-cache.md)
- [Cooperative scans](cooperative-scans.md)
- [The memory of change scans](change-scan-memory.md)
- [Tables that grow and age](aging-and-scale.md)
- [Unique keys and bulk loads](unique-keys-and-loads.md)
- [Parallel COPY](parallel-copy.md)
- [Parquet, JSON lines and compressed files](parquet-input.md)
- [Loads and maintenance on many cores](parallel-maintenance.md)
- [Loads on slow machines, and their compaction](load-parts.md)
- [Bulk modifications on the data nodes](bulk-modifications.md)
- [Writes that fell onto the coordinator](write-cliffs.md)

## Planning

- [Getting from a PostgreSQL query to the engine](query-binding.md)
- [The optimizer](optimizer.md)
- [Keeping PostgreSQL's errors, values and orders in rewrites](rewrite-semantics.md)
- [One analysis of what a function can do](function-properties.md)
- [Detecting a changed setting at run time](setting-guard.md)
- [Computing a repeated subplan once](shared-plans.md)
- [Aggregating only the groups below a LIMIT](group-pruning.md)
- [Keeping reports on the data nodes](query-cliffs.md)
- [Gaps in an analyst's workload](lateral-functions.md)

## Execution

- [Scan](scan.md)
- [Sorted keys](linear-block-kernels.md)
- [Exact, vectorized expressions](expression-evaluation.md)
- [Hash joins](hash-joins.md)
- [Range joins](range-joins.md)
- [Grouping by integer codes](aggregation.md)
- [Aggregations that outgrow the cache](partitioned-aggregation.md)
- [Range aggregation over sorted runs](range-aggregation.md)
- [Grouping by the distribution key](group-join.md)
- [string_agg and array_agg on the data nodes](list-aggregates.md)
- [Text, uuid and sparse keys](wide-keys.md)
- [Groupings with millions of groups](large-groupings.md)
- [Sort and window](sort-and-window.md)
- [Dictionaries that buffered batches keep alive](buffered-dictionaries.md)
- [The CPU cost of a report on a data node](execution-cost.md)
- [Reports on a node with many cores](large-nodes.md)
- [Grouping and writing millions of long keys](text-grouping.md)

## Exchanges and scheduling

- [Pipelines, scheduling and exchanges](pipelines-and-exchanges.md)
- [Bytes and messages between nodes](bytes-between-nodes.md)
- [Relaying short streams](relayed-streams.md)
- [Slices on few nodes, and the slowest machine](slice-consolidation.md)
- [Copies of a hashed dimension on every node](cached-broadcasts.md)
- [Admission](admission.md)
- [Small reports beside heavy ones](small-query-isolation.md)

## Measurements and tests

- [Checking answers while writes run](main-job-benchmark.md)
- [The baseline, and the first measurements on real machines](measurements.md)
- [The main job on 64 machines with shards](main-job-on-shards.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Where the time goes at 1 TB: group-join, change log and pulled loads](terabyte-first-redesign.md)
- [What data nodes read and wait for](disk-reads-during-reports.md)
- [Where the time goes at 1 TB: release 0.3.1](terabyte-0.3.1.md)
- [Schemas without dense integer keys](other-workloads.md)
- [An analyst's and an operator's work on an untuned schema](analyst-workload.md)
- [Checking the promises](promise-check.md)
- [PostgreSQL's regression suite on distributed tables](regression-suite.md)
- [Schema changes](schema-changes.md)
- [Staging statements on the data nodes](staging.md)
- [Approximate distinct counts and percentiles](approximate-aggregates.md)
- [Intermittent test failures](intermittent-test-failures.md)
- [The duration of `make test`](test-duration.md)
- [The figures of release 0.1.0](release-0.1-figures.md)
- [The figures of releases 0.2.0 and 0.2.1](release-0.2-figures.md)
- [The cost of the correctness fixes in 0.3.1](cost-of-0.3.1.md)
