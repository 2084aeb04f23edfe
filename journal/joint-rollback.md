# A coordinator and data nodes that are rolled back together

## Problem

Half of the nodes flush a commit's position, and a majority checks the coordinator's disk, so the two sets may share one node.
If that node is rolled back with the coordinator, neither can tell. On nine nodes, all of them up, the five that answered first
then accepted the old disk in one of three runs.

## Options

| Option | Verdict |
|---|---|
| Flush on more nodes | Slows each commit, and a larger rollback defeats any number below all. Not built |
| A start always needs all nodes | One lost node blocks each restart and promotion. Not built |
| A start always waits a bounded time for all nodes | Delays each restart of only the coordinator beside a lost node, where there is no risk. Not built |
| Wait only if the majority depends on restarted nodes, without a bound | Safe without a clock. But after a power failure, one broken machine keeps the cluster down until `--force`, and 0.2.1 promised that a majority suffices. Chosen in 0.3.1, for its safety |
| The same, for `mpp.peer_timeout` | Chosen in 0.3.0. It lost the commit if the informed node stayed down for longer |

A node that a coordinator has activated since its start cannot have been rolled back, so a majority of those confirms at once.

## Which nodes are awaited

A breadth-first model explored removals, returns, drains, one copy of the disks and a commit, each stored on any half of the map, with up
to five changes on three and five nodes. For each result it tried all sets of restarted and rolled-back nodes. A violation is a confirmed
old disk while some node still has evidence against it.

| Awaited nodes | Result |
|---|---|
| None, as after a timeout | Violation: copy, commit |
| Those in the old disk's map | Violation: remove X, copy, list X again, commit. All but X are rolled back |
| The same, if a removed node could never return | Safe, 33,548 states on five nodes |
| All that are not drained | Safe, 57,853 states |
| The same, if the operator ends a drain after the copy | Violation, as in the second row |
| All | Safe, 69,984 states |

So a removed node cannot be left out, however long ago it was removed: the old disk cannot know that it has not returned. In every run, a majority of nodes that had kept running was sufficient.

## Drained and added nodes

Both can lose a commit that a configured node still knows: copy the disks, add X or end its drain, commit, stop X, and roll back the others.
`tests/transactions/test_rollback_beside_stopped_nodes.py` showed that on real servers. But a drained or removed node is normally stopped for good, and
must block no restart. Only what has survived the rollback can tell these cases apart.

| Evidence | Verdict |
|---|---|
| The configuration lists a node that the disk lacks | Awaited without a timeout, unless the layout shows that a shrink or a failed growth has replaced that list. A standby's machine keeps such a list |
| The stored configuration has no `drained = true` for a node that the disk drains | Not used. The one from before the drain, which a standby's machine keeps, is the same |
| The file of `--config` has a node in use that the disk has drained or removed | Awaited without a timeout. The manual gives the edited file to all machines, so only an outdated file or a failed growth waits in vain |
| `mppctl resize` stores the map's version beside the data directories | Chosen. A disk with a lower version is old, and awaits every node. An outdated file is only a weaker bound, so it blocks no restart |

### Waiting for drained nodes

That left a drained X that stays down, if neither the machine nor the start's file shows the later resize.

| Rule | Verdict |
|---|---|
| Await every drained node | Only the last entries can be deleted, so each later restart of a cluster that has lost a machine would need `--force`, which also skips the check of all other nodes. Not built |
| The same, with an operator's mark for a node that is gone for good | The same loss follows once a new machine takes that entry, or is appended instead. Not built |
| Await a drained node that was up when the coordinator last saw it | Chosen. `dispatcher/drained_node_record` stores those nodes in the layout's header. A lost machine is down when it is drained, and a stopped one is noticed within 50 ms |

The chosen rule makes `test_rolled_back_configuration_awaits_a_formerly_drained_node` pass, and also applies to elections. Two tests had killed a drained node together with the coordinator, and
required a restart without it. Their disks equal those of the loss, so both failed with the rule; they now let the coordinator notice the stop first.
The manual also stops the coordinator before the data nodes, so an orderly shutdown clears the record. A start that is not confirmed never does.

One case is left: X was drained and stopped when the disks were copied, or is not in their list; X stays down; the server's machine has no record of the later resize; and the start
gets no configuration file that shows it. Every disk and file that can be read then equals that of a cluster which has stopped X for good and lost power.
If X is in no list, nothing has its address, and no rule can ask it. Otherwise only the first two rules above would wait.
`test_rolled_back_configuration_awaits_a_node_that_was_drained_and_stopped` is the expected failure.

## Cost

After a restart of the whole cluster, one broken machine keeps it down until `mppctl start --force`, where 0.3.0 served after 5 s.
`--force` first gives the running nodes 2 s to object. A node that was appended to the configuration, but never started, counts as such a machine.
So does a stopped node that an outdated file of `--config` still has in use, and a drained node that ran until the power cut. The latter needs `--force` only once.

## What remains

If every awaited node that knows a commit is rolled back, no fix exists. Take the history in which all servers lost power when the copies were
made: it has no such commit, and must restart without an operator. The disks of both histories are equal, and every node answers, so there is
nothing to wait for. Only an operator's confirmation after each restart of the whole cluster would prevent the loss.
That takes the coordinator and half of the nodes, or four witnesses, and the others must miss the synchronization that runs every 0.5 s.
`test_rollback_of_every_informed_disk_is_detected` has that case as an expected failure.
