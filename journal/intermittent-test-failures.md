# Intermittent test failures

Two tests failed in CI after they had passed on a development machine. To find their kind, the whole
suite ran repeatedly with 6 workers on 14 overloaded cores, alternating between a disk and tmpfs. In half
of the runs, a random fifth of the servers' threads had the policy `SCHED_IDLE` for 50 to 500 ms at a
time. One more run used an ordinary user and 2 cores.

| Failure | Cause | At fault |
|---|---|---|
| A statement without an exchange failed in a partition between two data nodes | Until its plan was decoded, a query counted every node as its peer. The two nodes' timeouts expire almost together, so the second one met the test's next statement | The engine |
| `mppctl start` right after `kill -9` waited for 120 s and started nothing | The postmaster had not been scheduled yet, and looked alive. With its core occupied, `/proc` showed state R and SIGKILL pending, and `mppctl status` said "running" | `mppctl` |
| A killed node's file system could not be unmounted until the other servers had exited | Inferred from that and the code: `mppctl` listed its file descriptors before `fork`, so a server could inherit another node's `postmaster.pid` from a thread that opened it in between. It now calls `close_range` | `mppctl` |
| The coordinator's real disk was refused after a test had run on a copy | The nodes had accepted the copy and stored its epoch, so the refusal was right | The test |
| Under the address sanitizer at a load of 130, a coordinator that was killed just after its promotion came back without its last commits | Its predecessor had run on an old disk for 130 ms. The standby reconnected in that time, and PostgreSQL streamed the current segment from its start, over records that were already replayed. The coordinator now holds back the stream until the standby has reported a position within the WAL that the coordinator had at its start. A second start moves that position, so the dispatcher also waits for a checkpoint after a promotion (25 to 75 ms) | The coordinator |
| A start with `--timeout=4` gave another message than expected | Crash recovery spent 3.9 s in `fsync` | The test |

The first guess was that all such failures come from slowness. The test of the copied disk failed every time on an
idle machine; it can pass only if the copy is outdated before it starts.

Starving threads found nothing that plain overload had not. The run as an ordinary user on 2 cores found
the `kill -9` bug, which no run as root had shown.

Reading the harness found three more windows, which no run hit: SIGSTOP takes effect per thread, a killed
process keeps its sockets until its last thread has exited, and a postmaster accepts sessions until it
has noticed the crash of a child. The harness now waits for each of these.

## Stalled threads

A later search found nothing with overload alone. It then used `ptrace` to keep 4 to 8% of the threads of
the servers, `mppctl` and pytest stopped, each for 10 to 700 ms. Most failures needed the longest stalls and the
address sanitizer. The last two rows are from plain runs.

| Failure | Cause | At fault |
|---|---|---|
| Joins failed for the whole of a partition | [A late probe changed the avoided side](bugs/late_probe_changes_partition_side.md) | The coordinator |
| Two monitoring tests saw sums that were too low or too high | They waited for only one of two nodes | The tests |
| `data0` got no reads in a module's shared cluster | The faults of earlier tests had added up to its eviction | The tests |
| A node had no shard after a resize | It was evicted as slow, which it was. The tests are unchanged | The stalls |
| A query waited for a stalled node | Its neighbor was briefly silent, so the second of the two allowed restarts moved the query back | Open: a documented limit |
| A paused evaluator never timed out | `ptrace` advanced its processor time | The stalls |
| A refused coordinator could not use up transaction ids | The first transaction wrote WAL when it read the catalog, so its commit needed the nodes | The test |
| A port was in use | An interrupted run had left a server on 127.0.0.4, and only 127.0.0.1 was checked | The harness |

## A slow relay

With the address sanitizer on an overloaded machine, the setup of a test in `test_replica_reads.py` timed out in two of two runs. The
node behind the test's relay was judged to have a slow network before any fault, apparently during the load of the schema, and its
probes of 256 kB then stayed too slow for 60 s. The relay is a Python thread that also slept for 0 s after each chunk. The schema is now
loaded before the relay is inserted, and a relay without a delay does not sleep. The faults, limits and assertions are unchanged.

A later reading of `FailureDetector` found no state that outlives the cause. One probe of 256 kB within 100 ms ends the verdict, and five
late ones in a row give quarantines of 2 + 4 + 8 + 16 + 32 s, which explains the 60 s. Only the relayed node's bytes passed through Python, so
its link was slower than the others. `test_node_on_a_slow_link` and `failure_detector_test.cc` cover the verdict.

## Exceptions under the address sanitizer

`ControlMessageTest.RandomInputGivesAnErrorOrAStableEncoding` took 141 s alone, and exceeded its 900 s beside heavy load. All six
sampled stacks were in the sanitizer's `FakeStack::GC` or `FakeStack::Allocate`, which scan the fake stack after an exception. With
`detect_stack_use_after_return=0` for this test alone, it took 13 s on a busy machine. Its inputs and its limit are unchanged.
