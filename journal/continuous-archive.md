# Backups in an object store, and continuous archiving

A lost site lost everything since the nightly backup, and `backup --to s3://...` wrote a local directory. The goal was to lose at most 60 s.

## What a restore point is

| Option | Outcome |
|---|---|
| Archive the WAL of every server, and recover all to one point | Not built. The data nodes run with `wal_level = minimal`, their segments are not in the WAL, and a resize or a lost node would break the chain |
| Repeat the existing backup, and store only what has changed | Chosen. It has the existing proof of consistency, and each point restores by itself |

Segments are immutable, so the last point's index tells which ones are stored. The coordinator's files and the nodes' records change
in place. They are cut at boundaries that depend on their content, and only new chunks are uploaded.

The price is that each point reads the coordinator's directory and all records. That is small unless the coordinator has large heap tables.

## Expiry without a lock

With objects named only by their content, a backup could find an object present just before the expiry removes it. A lock would need
conditional writes, which Arrow does not send, and would stop the archive during each expiry. Instead an object's name begins with its
upload, and a point may refer only to its own objects and to those of the newest point. `tools/mppctl/README.md` has the argument.
It was reasoned and tested with held and killed commands, but not model-checked.

Arrow recreates a directory marker after each deletion, so all objects are in one directory.

## Who archives

A background worker would need the cluster's description, which the servers' user may be unable to read. `mppctl start` therefore runs
an archiver beside the coordinator and beside its standby, and the one whose server is the coordinator works.

## Measurements

Four nodes without mirrors, 16 million rows, and SeaweedFS on the same busy machine (load 60 on 32 cores). Each figure is of one run.

| Step | Time | Uploaded | Commits paused |
|---|---|---|---|
| First point, of 249 MB | 7.7 s | 178 MB | 30 ms |
| A point without changes | 1.7 s | 34 kB | 18 ms |
| A point after 100,000 new rows | 1.8 s | 1.1 MB | 12 ms |
| Restore of the files | 4.1 s, or 60 MB/s | | |

Under the main job's default writes, with 3 analysts, 2 million shipments and 4 mirrored nodes, for 115 s (one run, same machine):

| Measure | Result |
|---|---|
| Uploaded by four points | 1.7, 3.2, 5.0 and 6.2 MB |
| The data nodes' WAL for one replica in that time | 137 MB |
| CPU time of the archiver and its `pg_basebackup` | 5.0 of the cluster's 260 s. The servers' share of the work was not separated |
| Commits paused | 10 to 15 ms for each point |
| Lost when all servers were killed and their disks deleted | 7.9 s. The restored row count was the source's at the point's time |
| Restore of 156 MB, until the cluster answered | 6.6 s |

The points grew because the small batches were still stored in records, which merges rewrite; no new segment file appeared in so short a run.
The effect on the report rate, and the cost at full size, were not measured. All records pass the coordinator's machine for each point,
which is the first limit to expect with many nodes.
