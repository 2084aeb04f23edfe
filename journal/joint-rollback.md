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
| Wait only if the majority depends on restarted nodes, without a bound | Safe without a clock. But after a power failure, one broken machine keeps the cluster down until `--force`, and 0.2.1 promises that a majority suffices. Not built |
| The same, for `mpp.peer_timeout` | Chosen |

A node that a coordinator has activated since its start cannot have been rolled back, so a majority of those confirms at once.
The timeout starts when a majority has accepted, so that nodes which start long after the coordinator still get all of it.
It restarts when that majority is lost. At first it did not: a majority that answered, died and returned after the timeout
confirmed an old disk at once, although the informed node was about to start.

## What remains

If every node that knows a commit is rolled back or stays down beyond that timeout, the disks look exactly as after a
power failure with a lost node. The start then loses the commit. `test_witnesses.py` has that case as an expected failure.
