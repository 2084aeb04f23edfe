# Witnesses for commit positions

## Problem

Half of the nodes flushed each commit's position, so that a majority detects an old disk of the coordinator. A two-row
commit took 8, 42 and 82 flushes on 8, 64 and 128 nodes.

## Options

| Option | Verdict |
|---|---|
| Commits and starts use only a majority of five witnesses | Three lost nodes would stop all commits. Not built |
| Commits use the witnesses or half of the nodes; a start needs both | Chosen. Only a start depends on the witnesses |
| Three of five for a commit | Three lost nodes would block a start, and the smaller of two zones could miss a commit |
| Five of five | One slow node would send every commit to half of the nodes |
| Four of five, and two for a start | Chosen. Eight nodes also flush four times, so clusters up to that size are unchanged |
| Witnesses as a function of the node set | Needs no state, but zones can be edited, and without mirrors a lost node stays in the set |
| Previous and next witnesses in the layout, as for the node set | Unnecessary: during a change, commits can use half of the nodes |

A change deactivates the witnesses, flushes the new ones, stores that position on a majority, and activates them.
`witness_model_test.cc` explores all interleavings of those steps with commits and a copy of the disk, for 9 to 11 nodes
and four witness sets, in 0.3 s. It finds a lost commit if the deactivation, the majority or the start's witnesses are
omitted. Its node set is fixed; `quorum_test.cc` covers changes of that set.

## What the first design missed

- A start also ended when all nodes had answered. Four witnesses with empty disks would then have confirmed an old disk,
  which used to take half of the nodes. That rule now applies only if half of the nodes cannot accept.
- A majority of voters no longer meets every commit. A restarted coordinator with an old disk could have detached the
  standby that has all commits, so it now asks the witnesses first. The WAL receiver of a standby without sessions cannot
  read the witnesses, and needs all but three votes instead.
- A witness can return with an empty disk. Each reconnection therefore repeats the change.
- In a cluster's first 0.5 s, a disk could name witnesses whose vote numbers it lacked, so that their empty disks accepted it.
  The test with empty witnesses failed once under load. A change now logs those numbers first.

## Result

600 sequential two-row commits, with mirrors, on one busy machine. Each version ran twice, alternately. Flushes are the
data nodes' local transactions. All counts include the background traffic, which grows with the node count.

| Per commit | 0.2.1: 8 nodes | 64 nodes | Now: 8 nodes | 64 nodes |
|---|---|---|---|---|
| Flushes | 7.8, 7.9 | 41.6, 42.5 | 7.8, 7.9 | 12.4, 12.5 |
| The coordinator's TCP segments | 13.0, 12.8 | 54.0, 56.9 | 13.3, 13.5 | 24.6, 25.0 |
| Milliseconds, at a load average near 50 | 13.4, 13.0 | 20.5, 23.2 | 16.6, 16.6 | 15.4, 16.7 |

A further run of the new version took 13.8 ms on 8 nodes and 19.4 ms on 64, so the times show only noise.

## Costs

These follow from any constant number of flushes.

- If four particular nodes are lost with the coordinator, a start needs `--force`.
- An old coordinator cannot recognize a node's disk of the same age. Hiding a commit in that way took half of the nodes,
  and now takes four, until the periodic synchronization has told the others of a later transaction id.
- After a forced promotion, an arbitrary half of the nodes may lack the last position. Each of two zones has it.

## Why they are off by default

They were on at first. The requirement was that no promise of 0.2.1 about old disks weakens, so each cost was compared with its manual.

| Cost | Promised by 0.2.1 |
|---|---|
| The coordinator and four witnesses are rolled back together | Yes: half of the nodes have flushed the position before the acknowledgement, and each of them objects |
| A start needs two witnesses | Yes, as availability: a majority that accepts the disk suffices. No commit is lost |
| An arbitrary half misses an old disk after a forced promotion | No: `--force` is only for a disk that is not an old copy |

The first was reproduced on 9 nodes. The disks of the coordinator and four nodes were copied, one transaction committed, and all
servers were killed before the next synchronization. With those copies and all nodes up, the coordinator served the table without
that commit. Without witnesses it refused. The first attempts found no loss, because the synchronization informs all nodes every
0.5 s; the test has to pause it. So the cluster must fail, or lose its other nodes, within that time after the copies.

That refusal depended on the order of the answers, and was missing in one of three later runs. At least five nodes flush a position, and
five decide the check, so they may share only one. If that one is rolled back with the coordinator, the default loses the commit too.
That was the rule of 0.2.1; see [joint rollbacks](joint-rollback.md).

No constant number of flushes closes that window: the nodes that have flushed can be the ones that are rolled back.
`mpp.enable_witnesses` is therefore off, and the default misses the target of at most twice the flushes of 8 nodes on 64.
The columns "Now" above are with the setting on.

Not tried: letting the dispatcher send only the highest pending position, and removing round trips from a hot row's lock.
