# Checking the promises

## The problem

Balanced totals are a weak check: they pass when a whole transaction is lost, late or repeated. A
general checker that searches a dependency graph needs more time and memory than 360,000 transactions
allow. The checker was designed from the documents alone, before its author read `src/`.

| Option | Verdict |
|---|---|
| Decide unknown outcomes with `pg_xact_status` and `pg_current_snapshot` | Rejected: it trusts the mechanism under test |
| List-append registers with cycle detection | Rejected: reads grow with the history, and aggregates, joins and `COPY` are not covered |
| One serial chain per writer, and additive totals | Chosen: a snapshot is a vector, and each read is checked in time linear in the writer count. 48,000 commits and 19,000 reads take 3.0 s and 192 MB |

There is no `statement_timeout`, which would turn a hang into an ordinary error. The cost of the chain
is that every transaction writes its writer's row, so a writer stops while that row's node is down.

The checker can fail: `test_history_checker.py` has each kind of violation, and `test_history.py` runs
it against a trigger that drops rows. With `fsync = off`, the power loss test fails at its first fault:
"its disk is an old copy: it has vote number 1, but had reached 20".

## Promises and their tests

Python tests are named without `test_`.

| Promise | Tests |
|---|---|
| An acknowledged commit is durable and visible to later queries | `history`, `disk_faults` (acknowledged commit lost, stale read) |
| No partial transaction; unknown outcomes do not change | `history` (wrong totals, outcome changed), `two_phase_commit` |
| One snapshot per query, and a complete answer or an error | `history` (unordered snapshots, unrepeatable read), `node_outages`, `backpressure` |
| Refusal within seconds, with the node's name; others go on; healing without an operator | `node_outages`, `partitions`, `history` (hang, no recovery) |
| Settling after a crash of either side or both, during recovery, after a long outage or a late vote | `two_phase_commit`, `history` (unsettled transaction) |
| A crash at each step of compaction and cleanup | `compaction` |
| Failover loses nothing | `history`, `machine_history`, `replicas`, `standby`, `automatic_failover` |
| Only one of a coordinator and its standby goes on alone | `standby` |
| A backup has all databases as of one moment, and a damaged one is refused | `backup` |
| Six slices on 64 nodes with a slow node, skew, empty nodes, `LIMIT`, cancel and a minimal window | `query_manager_test.cc` (64 engines in one process), `backpressure` (5 servers) |
| Bounded exchange memory; 100 stalled clients; spilling at ten times the limit | `stream_test.cc`, `memory_limits`, `admission` |
| 300 sessions in 4 GiB | Measured below; `memory_limits` and `memory_budget_test.cc` test the mechanisms |
| Old snapshots keep their answer, and disk use levels off | `compaction`, `live_snapshots`; the peak, memory and report time are measured, not asserted |
| Old, empty, swapped, corrupt and full disks | `replaced_disks`, `compaction`, `segment_test.cc`, `disk_faults` |
| PostgreSQL's outcomes, deadlocks, savepoints, bulk among point corrections, atomic DDL | `table_isolation`, `savepoint_waits`, `ddl_races` |
| SERIALIZABLE and unenforceable constraints are refused | `two_phase_commit`, `table_ddl` |
| Simulation, and decoders under mutated input | `simulation_test.cc`, `stream_test.cc`, `protocol_test.cc`, `frame_test.cc`, `segment_test.cc`; seeded, not coverage-guided |

| Bug reported against a similar system | Test |
|---|---|
| A second updater becomes visible before the first | `two_phase_commit`: visible before the nodes are told |
| Copies of a hot replicated row differ | `compaction`: copies of a hot replicated row |
| 32-bit wraparound of transaction ids | `commit_under_faults` |
| Cleanup overtakes a snapshot that has not been dispatched | `live_snapshots` |
| A rewrite behind a lock loses rows; a rewritten partition looks empty; a paused scan meets a compacted partition | `ddl_races` |
| Racing updates of a distribution key duplicate a row | `compaction`: concurrent writers |
| Checkpoints miss a decision; late or orphaned prepares; recovery aborts a live one | `two_phase_commit`, `history` |
| A commit is reported before the replica has it | `standby`, `replicas` |
| Exchanges deadlock, hide an error, outlive a `LIMIT`, or queue without bound | `backpressure`, `query_manager_test.cc` |
| Pinned files block loads | `compaction`: disk levels off |
| A load repeats a block after a failure | `parallel_copy`: node failure; `history` |

## What the check found

No history of the first check had a violation. The faults below came from its logs, or from tests of known gaps.

**A PANIC when the postmaster dies during the wait for the standby.** Both of the first two failover
runs logged "cannot abort transaction, it was already committed". The wait in the commit callback
exited the process, and the exit handler aborted. The process now ends at once, with its locks held.

**"Snapshot too old" after a lock wait.** The first guess, a query in a volatile function, does not
show it: the host takes a new snapshot after the locks. It needs a PL/pgSQL expression that calls a
stable function, which then waits. A session that waits while parsing had the opposite fault: it held
the floor, and so stopped all cleanup.

| Option | Verdict |
|---|---|
| Hold the floor during every lock wait | Correct, but an `ALTER TABLE` queued behind a four-hour report would stop cleanup everywhere |
| Cover an interval of snapshots | Needs a new durable format and classifier on the nodes |
| Signal the blocked session, which registers its snapshots in the handler | Chosen. The host has no hook there, but the wait event proves that the process is inside `epoll_wait` |

**300 sessions did not fit in 4 GiB.** Each kept one cursor open, with `mpp.memory_limit` = 1,433 MB.
The first row is the sum of resident sets, which counts shared pages once per session; the
others are proportional sets.

| Change | Coordinator, sorted cursors | Data node, cursors over joins |
|---|---|---|
| Before | 9.8 GB | 3.0 GB, kept after the cursors closed |
| One budget for all sessions; the unspilled share shrinks with the excess; `malloc_trim` above the limit | 4.0 GB | 2.4 GB, then 1.4 GB |
| That budget halved, and 4 runs per merge while it is exceeded | 3.0 GB | 2.4 GB |

The cost: opening the 300 cursors over joins took 18 s before. Now they spill 3.2 GB on the two
nodes and take 46 s, on a machine that was twice as busy.

**A window partition ignored the memory limit.** Streaming would need a second algorithm for most
functions. They all read sequentially, so the arrays of a large partition are now mapped files.

**An unreadable page crashed the node at every attempt.** A SIGBUS handler would have to supply zeros
to decoders that have already verified the chunk, which risks a wrong answer. `MADV_POPULATE_READ`
before the first verification returns an error instead. A page that fails later still costs one crash.

**Node-to-node writes** now shorten the cleanup interval as other bulk writes do. The gain is not measured.

**The workload's own join did not always repartition.** `EXPLAIN` showed that the optimizer joins its
small tables on the coordinator, so the summary also read only one replicated copy. One reader now
joins a table of 100,000 rows, and a test asserts its plan.

## The check after the short commit paths

The commit protocol changed ([short-transactions.md](short-transactions.md)), and changes began to run
on the nodes ([bulk-modifications.md](bulk-modifications.md)). The workload had no `MERGE`, upsert or
moved key, and took whichever path the estimates chose. Each transaction now draws its path, and
`test_history.py` asserts the plans. The safety arguments were compared with the code:

| Argument | What was checked | Result |
|---|---|---|
| An id is never assigned twice | The host skips `rm_cleanup` if no record follows the checkpoint, but then no id of that run was durable. A second crash rounds to the same id | Holds |
| An unflushed id does not make the coordinator's disk look old | A node raises its stored id only with a vote, which follows the flush | Holds |
| A lost held-back write fails the commit | Its reply is awaited before the votes count, and its failure outlives a savepoint | Holds |
| A lost or late outcome is harmless | Locks by key and claims treat a finished transaction without an outcome as undecided | Holds |
| A transaction's messages stay in order | The host clears the local transaction id before the abort callback, so an abort can take the direct connection and overtake writes in the dispatcher | Harmless: the node remembers the outcome, and refuses the late writes |
| An attempt on the nodes leaves each key once | 8 sessions ran upserts, `MERGE`, deletes and key changes of 1 to 3,000 overlapping keys on both paths for 40 s | 2,607 commits; no duplicate, and the sum matched |
| Work that does not need a failed node goes on | 12 keys with 1 of 4 nodes down: a bulk `UPDATE` or `DELETE` of one distribution key succeeds for 9, a bulk upsert for none | A documented limit. Using the host's plan instead would make a large upsert 300 times slower if it started during a failover |

Direct connections do not occur between machines, so only the runs on one machine cover them. The
history's tables are too small to keep hashed key directories for long, and no counter shows their use.
The main job's corrections look up keys in a large table, and its totals are checked.

**The first version of the workload deadlocked.** One statement changed up to 12 skewed accounts in the
order of the nodes, while transfers lock in the order of the keys. Deadlocks on the hottest account
then came in chains, each costing `deadlock_timeout`: one statement waited 18 s, of which a fault
explains 8. The limit was 4 accounts until the series were shortened (see the last section).

**One violation: a statement of 71 s.** `INSERT ... ON CONFLICT DO NOTHING` of about 20,000 existing rows
ran until a partition ended it. At REPEATABLE READ the host checks that the snapshot sees each
conflicting row, and on the coordinator's path that took two round trips per row. The history does not
record the isolation level, but a direct test showed it: 5,000 rows took 35 ms at READ COMMITTED, and
more than 10 s at REPEATABLE READ. The rows are now read in batches, and the check uses the cached
status, since the transaction's snapshot cannot see a later deletion. On one machine, 20,000 rows take 50 ms.

**The main job's driver needs TCP keepalives** in its connection string if the coordinator loses power.
Without them, three sessions waited on half-open connections, and the run did not end.

The changed fault tests were reviewed too. One had become weaker: the test of the order of waiters no
longer compared errors and the other rows, and does again.

### The runs on separate machines

8 one-core data machines, the recorder at a target of 200 commits a second, and the main job with 16
million shipments and 300 analysts. The next section has more about the last three rows.

| Commit | Mirrors | Think time | Run | Commits a second | Longest wait | Violations | Main job's checks |
|---|---|---|---|---|---|---|---|
| 4e381be | Yes | 20 s | 300 s | 178 | 18.1 s (the deadlocks) | 0 | Did not end (no keepalives) |
| be08e68 | No | 20 s | 330 s | 200 | 8.5 s | 0 | Passed |
| c1b38cd | Yes | 20 s | 330 s | 125 | 71.1 s | 1 (above) | Passed |
| 38835ec | Yes | 20 s | 170 s | 122 | 8.2 s | 0 | Passed |
| 625be32 | Yes | 40 s | 840 s | 137 | 14.0 s | 0 | Passed |
| 625be32 | No | 20 s | 210 s | 200 | 5.2 s | 0 | Passed |
| 117860b | Yes | 40 s | 250 s | 139 | 12.8 s | 0 | Passed |

With mirrors, the writers never made up for the faults, and the median report took about 1 s. In the run
of 840 s they were behind before the first fault. The guess that the reports saturated a machine was
not confirmed: half as many gave only 137 commits a second. Without faults, 117860b held 200 for 60 s
with a median report of 50 ms, but its data machines were already 45% to 80% busy. So there is little
capacity for a backlog, for copying a mirror, or for two primaries on one core. The slow runs also ran
`mppctl start` every 10 s on every machine, which takes 0.07 s of CPU on the development machine. The
causes were not separated. No
run of this check had a standby on a separate machine, or destroyed a machine.

The first check's runs, before the short commit paths, had no violation: 371,952 commits in
1,860 s on 8 machines, and 95,995 in 480 s on 16 mirrored machines with a standby.

### The figures of release 0.1.0

The recorder asks for 200 commits a second. A gap is the longest time without any commit, and includes the fault's own duration.
Settling is the longest time that a transaction stayed prepared while all nodes were up.

On separate virtual machines: 8 data machines with one core, whose speeds differ by up to 2x, and a
coordinator with four. The faults were power loss on one or all machines, kills, and pauses and
partitions of 8 s in one or both directions, of data machines and of the coordinator.
The main job ran beside the recorder, with 16 million shipments and 300 analysts. Its totals
reconciled, and its sampled reports equal DuckDB's.

| Commit | Cluster | Think time | Run | Fault count | Commits | Unknown outcomes | Longest gap | Longest wait | Settling | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 117860b | Mirrors | 40 s | 250 s | 8 | 34,634 | 5 | 8.1 s | 12.8 s | 0.5 s | 0 |
| 625be32 | Mirrors | 40 s | 840 s | 25 | 114,898 | 38 | 9.2 s | 14.0 s | 1.8 s | 0 |
| 625be32 | No mirrors | 20 s | 210 s | 9 | 41,997 | 6 | 4.6 s | 5.2 s | Under 0.1 s | 0 |

With mirrors, each data machine ran `mppctl start` and `mppctl rebalance` every 10 s. Those runs
reached only 137 and 139 commits a second. Without faults and those commands, the mirrored cluster held
200 for 60 s, with its data machines 45% to 80% busy.

At commit 625be32 on one shared AMD EPYC machine, where sessions also use their direct connections to the nodes, with
the command for longer runs above (16 writers; `mpp.peer_timeout` is 2 s in the first two rows):

| Faults | Run | Fault count | Commits | Unknown outcomes | Longest gap | Longest wait | Settling | Violations |
|---|---|---|---|---|---|---|---|---|
| Kills, crashes and pauses of up to 3 s; 3 nodes | 300 s | 155 | 59,693 | 145 | 3.1 s | 3.0 s | Under 0.1 s | 0 |
| Failovers, destroyed disks and promotions; 2 mirrored nodes and a standby | 300 s | 63 | 59,997 | 36 | 5.0 s | 5.1 s | 2.4 s | 0 |
| Power loss on 1 to 3 servers at once; 2 nodes | 300 s | 134 | 59,999 | 87 | 2.3 s | 1.9 s | Under 0.1 s | 0 |

A REPEATABLE READ transaction stayed open while `UPDATE` replaced all 1 million rows of a table 200
times, on 4 data nodes. Its answer never changed.

| After update | 1 | 25 | 100 | 200 | 6 s after the reader ended |
|---|---|---|---|---|---|
| Peak of the segment files so far, relative to the table | 2.0 | 3.2 | 3.2 | 3.3 | 1.0 (current) |
| Memory of one engine (MB) | 102 | 129 | 131 | 132 | |
| Coordinator's disk (MB) | 40 | 40 | 40 | 40 | |
| A new aggregate over the table (ms) | 6 | 24 | 29 | 15 | |

With 100,000 rows, updated 3.6 times a second, the peak is 3.9.

300 sessions ran at once on 2 data nodes with the default limits of a 4 GiB machine
(`mpp.memory_limit` = 1,433 MB). The table has the peak anonymous memory of all of a server's processes.

| Each session | Coordinator | Data node |
|---|---|---|
| Keeps a cursor open on a scan | 0.8 GB | 0.7 GB |
| Keeps a cursor open on two joins with 400,000 groups each | 0.9 GB | 2.4 GB |
| Keeps a cursor open on 100,000 sorted shipments | 3.0 GB | 0.7 GB |
| Inserts 60,000 rows and does not commit | 0.5 GB | 0.7 GB |

## The check of shards and automatic failover

The workload now has 12 accounts per statement again, clients that continue from a savepoint after an
error, and twin tables under DDL. `test_machine_history.py` gives each server a network namespace, and
overlaps two of 35 faults and operator procedures. No history had a wrong answer or a lost commit. The
faults below came from reading the code beside an earlier fix, from the gaps and errors in the histories,
and from running each documented procedure after another one.

| Fault | How it was found | Fix |
|---|---|---|
| A transaction that had written a shard read and locked it by key on the removed leader, and missed later commits. It could not commit, so no history showed it | The same check existed only for queries | The one function that returns a written shard's leader compares the epoch |
| A pause of the coordinator removed replicas | A test failed under load | A commit had reported a follower that was only reconnecting. It now waits, and aborts if the leader was disconnected too |
| Clients that reached both sites stayed with the coordinator on the minority side, for all 35 s of a partition | A gap on separate machines | After `mpp.promotion_delay`, it ends its sessions and reports `in_hot_standby`. Refusing connections would also lock out the operator, and stopping would lose a coordinator whose standby is gone too |
| Two zones that were cut only from each other each kept half of the shards, and no report ran for 20.7 s of 25 s | A gap | A missing vote removes the leader instead of the follower if reads avoid the leader's side |
| A planned stop beside an evicted node waited for 30 s, and then took the last replica of their shards | 390 errors | The stop readmits the evicted node |
| An empty machine created a second, empty cluster if its partner did not answer within 1 s | Reading `mppctl` | It asks the data nodes first |
| A killed restore could not be repeated, and `start` created an empty cluster in its place | Killing it | Both recognize its directories |
| After a resize, `backup` failed on the promoted standby, and `start` timed out on a drained node | Procedures in sequence | They follow the current node list |

**Deadlocks in series.** A transaction held the hottest account for 8 s, three times in a run of 62 s,
under the recorder with five times as many 12-account statements. Both builds ran at the same time on a
busy machine, with three seeds.

| Waiters check for a deadlock | Longest wait |
|---|---|
| After `deadlock_timeout` | 13.1, 11.4 and 14.2 s |
| 20 times sooner, for twice `deadlock_timeout` after any deadlock (chosen) | 9.0, 8.5 and 9.3 s |

The first attempt checked at once if the holder had itself waited for `deadlock_timeout`, which keeps
PostgreSQL's choice of victim. Two runs at a higher rate still had waits of 15.3 and 17.1 s. The logged cycles had three
and four members, and a holder at the head of a row's queue has only just begun its wait.

**Two wrong guesses.** Statements that took 8 s without a fault were taken for the workload's batches of
20,000 rows, but those take 0.2 s. They were `MERGE`s on the coordinator with an estimate of about 100 rows; the cause
is not isolated. A burst of 48 single transactions did not reproduce the series of deadlocks, which needs new arrivals.

**The review of the ported fault tests** found one that had become weaker: the pause of the coordinator had
moved from two nodes with a failover delay of 1 s to three with 2 s. Both now run.

An upgrade from 0.1.0 also ran twice under the recorder, from a cluster that was killed under load, while the
command and random servers were killed repeatedly. The only violations were errors 42883 from `mpp.nodes`
before the extension was updated.

### The runs

On six one-core data machines in two zones, two two-core coordinators and a client, at 100 commits a second. None
had a violation.

| Build | Faults | Run | Commits | Longest gap in commits |
|---|---|---|---|---|
| After the first two fixes | Single faults, a power cut, two-site and one-way partitions | 620 s | 61,405 | 35.7 s, on the minority site |
| The same | Power loss during a resize and an attachment; a promotion during a backup; two wiped disks 83 s apart; a full disk; a stop during packet loss; clocks moved by an hour | 625 s | 62,498 | 13.7 s |
| Before the fix for cut zones | Partitions of every shape; a paused coordinator | 535 s | 53,498 | 22.3 s |
| 623892c | Single faults, a power cut, cut zones and two-site partitions | 600 s | 59,999 | 22.3 s |
| 623892c | Empty machines replace the two destroyed ones, with `mppctl start` alone | 200 s | 20,001 | Under 1 s |

A coordinator that was paused for 20 s, or cut from all data nodes but not from its standby, stopped all commits for
that long. With `connect_timeout=3`, commits resumed 14.7 s after the loss of the coordinator, because each attempt
first waits for the dead host; the manual now recommends 2.

On one machine, five runs of `test_machine_history.py` of 500 to 540 s had 288,479 commits and no violation. Two of them
had three copies. Two more runs were cut short by pytest's timeout of 600 s, and have no final read. One at 623892c
ended after 340 s with an error of the harness, which did not expect `mpp.standby` to be empty just after a start.

On one busy machine with four data nodes, three runs each, a killed node had stopped commits for 2.0 to 2.1 s and a paused one for 5.1 to
5.5 s. With three nodes, a paused coordinator had stopped them for 12.2 to 12.9 s, `promote` took 0.4 s, and
`attach-standby` 3.8 to 6.9 s.

## The check on 64 machines

At fab99cd, with 1.3 billion shipments, the main job with 20 s think time, and the recorder at 50 commits a second.
`docs/guarantees.md` and `docs/performance.md` have the figures for each fault. The main job's totals reconciled in
every run, and all its scheduled writes committed; its reports were not replayed on DuckDB.

| Faults | Run | Commits | Unknown outcomes | Longest wait | Violations |
|---|---|---|---|---|---|
| Slow, paused and cut data machines; a planned stop; two faults at once; a cut coordinator | 500 s | 24,555 | 1 | 14.2 s | 0 |
| Two-site partitions won by either side; a lost standby; a power cut; a cut coordinator | 315 s | 15,753 | 9 | 12.0 s | 0 |
| Two data machines that shared shards are destroyed in turn, and then the coordinator | 320 s | 15,771 | 2 | 12.4 s | 0 |

The comparison of WAL positions before streaming came after this build, and was only read. A rebalance, and the
replacement of a destroyed machine, were not run. A returning node received at most 0.8 MB per shard in the first
run, where a shard has 197 MB.

**A cut of 10 s can replace the coordinator.** `mpp.promotion_delay` is now 11 s, and ending the first cut took up to
1.4 s, so the standby was promoted. That cost the same gap, but the old coordinator then needed `attach-standby`, which
took 3.8 s. The case was repeated once, and the coordinator then stayed.

**A cut between two nodes delayed reports for up to 4.9 s,** against a p99 of 1.4 s in the previous build's one run. Reads
avoided one end after about 1 s, and its replicas were removed 2 s later. All slow reports had started between 0.7 s before
the cut and 3.3 s after it. Why their repetitions took that long is not known.

**The second repair raised the report p99 to 4.0 s,** and the first only to 1.6 s. The two destroyed machines were
neighbors, so the second repair read from nodes that had already taken over reads of both. That is the probable cause.

**The limits of 1.5 times the healthy p99 are within the noise of one run.** The worst healthy interval had 0.64 s in the
first run and 1.16 s in the third. The second run began less than two minutes after a promotion, and had 2.1 s. The misses
of the slow link and disk (1.17 s and 1.05 s) are stated against the first run's figure all the same.

**Waits after a promotion.** The longest waits of the first and third runs began after commits had resumed, in
statements on the contended accounts, while the writers made up for the outage.

**The review of the new code and the changed tests** found one bug. After an empty period was rejected, the session's next
`ON CONFLICT DO NOTHING` on that key failed, because a flag outlived the error. It is fixed. No test had become less strict,
but `make test` no longer runs the address sanitizer on fewer than 4 cores.

## The check of derived tables, snapshots and file loads

At 847fbf87, on six shared cores of one machine, with three or four data nodes, mirrors and a standby. **No run had a violation.**

`test_derived_history.py` ran with seeds 7301 (150 s) and 7302 (60 s): 16,366 commits and 70 unknown outcomes. No transaction
stayed prepared for more than 2.4 s. A second recorder, which is not in the repository, covered what that one lacks. Its eight sessions load
batches with a known count and sum, and write each batch's number to a heap table in the same transaction. Its sources are a plain and a
partitioned table, each with a copy, a view, and a join view with a partitioned dimension. The writers pause and roll back, so that readers
can skip the changes of unwritten sources.

| Promise | Check | Count |
|---|---|---|
| A load is atomic, durable and visible to later queries | Each batch is whole, agrees with the heap table, and is present if acknowledged and absent if rolled back | 1,646 loads: 666 Parquet globs, 283 Parquet with `ON_NODES`, 336 with `REJECT_TABLE`, 361 compressed JSON lines; 290 rollbacks |
| A view equals its definition, including the transaction's own writes | The same rule, read through the view; 40% of the loads read their own batch | 4,815 reads |
| A copy or join view changes no result | One snapshot, with and without `mpp.enable_view_rewrite`, when no partition statement was in progress | 1,872 comparisons |
| Both hold after `ATTACH`, `DETACH`, `DROP` and `TRUNCATE` of a partition | The reads above | 358 transactions on the fact table and 227 on the dimension, about a fifth rolled back |
| Rejected rows commit with their load | The reject table's final row count | 3 runs |
| An export has each row of one snapshot once | DuckDB reads the Parquet or JSON lines files, half of them from `ON_NODES` | 463 exports |
| A named snapshot survives faults and resizes | `mpp.read_as_of`, and the current rows minus `mpp.get_changes`, equal what its transaction read | 395 snapshots, 373 reads, 371 change scans |
| A clone has its snapshot's rows | The same totals, at once and later | 328 clones, 386 later reads |

Its five runs of one to three minutes had 50 faults: 8 kills of a data node, 4 of two, 13 pauses, 3 destroyed disks, 7 manual promotions,
5 kills of a node with the coordinator, 3 of the standby, 2 of the cluster, and 5 resizes. Every error was a connection failure, 08006, 40001 or 57P01.
The last three runs recorded the failing statement: faults failed 78 loads, 62 exports and 7 partition statements.
They also set `mpp.force_view_rewrite`, because the first two hardly read their copies, which cost more than these small tables.
The last two kept their files in memory.

**Two runs ended early, without a final read.** The fault injector restarted a killed coordinator after more than the short delay of 3 s,
and did not expect the automatic promotion. The old coordinator stopped itself, as promised. In one of them, `mppctl start` did not skip it
with a warning, but failed with `"SELECT is_upgrade_pending FROM mpp.balance" failed ... server closed the connection unexpectedly`.
That race is open, and has no test.

Parquet loads with 99% invalid rows and `REJECT_TABLE` stored every rejected row once. The session's peak resident memory was 98 MB for
300,000 rows of 100 bytes, 118 MB for 1.5 million, and 259 MB for 100,000 rows of 10 kB.

Not checked: power loss and network partitions with these features, `DETACH PARTITION CONCURRENTLY`, the files that a failed export leaves,
and reads by timestamp. Automatic snapshots were created every 2 s, but not read.
