# One commit register in place of elections and old-disk checks

## Problem

About 50 entries of `bugs/` concern old disks and elections, and three losses were still known. They have three causes. The disk under
examination names the nodes that examine it. Elections and commit positions are two protocols with different quorums. And a confirmation
is a flag that outlives its evidence. Besides, half of all nodes flush each commit, and one dead machine blocks a restart.

| Option | Verdict |
|---|---|
| Further rules in the existing design | Keeps all three causes |
| Raft, or etcd | Both trust their members' disks, so old disks would still need rules of our own. One value needs no log |
| **One Paxos register on five fixed voters** | Chosen. `src/transaction/register/README.md` has its rules |

## The simulation

`register_simulation_test.cc` runs the real client and voter with delayed messages, restarts, old disks and changes of the voters.
400,000 seeds in nine configurations found no violation. Each of 14 rules is omitted in turn, and must cause one.

- Twelve of these mutants fail within 400 seeds. Confirming a read with one of two standbys needs 13,493.
- Counting the record that comes with a promise, as ordinary Paxos does, seemed to fail early, but only because the mutant also broke a standby's reads.
  Without those, uniform faults did not find it. It needs a rollback between two promises, so half of the runs now aim one there. That takes 22,814 seeds.
- Three rules turned out to belong in the client, where a model would assume them. A record from before a voter's restart is no acknowledgement.
  A promise of an earlier term can still be bound to the connection. And a record is issued only after the previous one is published, which also groups commits.

## The publisher, and a hot row

With the register, a commit waits for the voters in PostgreSQL's queue for synchronous replication, so it holds its row locks during that flush.
Before, it had released them. The condition for going on was that a hot row keeps 80% of its rate.

The prototype has these parts:

- A voter has its own thread and connections, and overwrites one of two slots of a file.
- The publisher sleeps on `wal_flush_cv`. It was expected to poll for the standby's flush, for which there is no hook. But a WAL sender calls
  `PqCommMethods->flush_if_writable` right after it has read its replies, and can wake the publisher there.
- The flushed WAL can end within a record, where no recovery would end. That happens only at a page boundary, so the publisher then takes a waiter's position instead.

Two-row transfers a second with `pgbench`, on 200,000 rows. Three mirrored nodes, the coordinators and the client shared 8 cores and one disk of an otherwise idle machine.
Each cell has three alternating runs of 3 s. The prototype includes the blocks of ids below.

| Transfers, clients | Standby | Release 0.3.1 | Prototype | Ratio of the medians |
|---|---|---|---|---|
| One hot row, 4 | Yes | 273; 321; 269 | 251; 226; 208 | 83% |
| | No | 356; 424; 315 | 260; 311; 313 | 87% |
| Zipf keys, 64 | Yes | 1,432; 1,387; 1,298 | 1,206; 1,174; 1,171 | 85% |
| | No | 1,675; 1,868; 1,580 | 1,353; 1,450; 1,282 | 81% |
| Uniform keys, 64 | Yes | 2,573; 2,351; 2,241 | 2,415; 2,394; 2,145 | 102% |
| | No | 2,764; 3,226; 2,667 | 2,652; 2,796; 2,767 | 100% |
| One client | Yes | 179; 240; 198 | 247; 217; 220 | 111% |
| | No | 351; 356; 258 | 303; 272; 329 | 86% |
| One hot row of a heap table, 4 | Yes | 623; 686; 590 | 457; 487; 427 | 73% |
| | No | 1,180; 1,328; 1,059 | 704; 792; 712 | 60% |

A distributed hot row passes, narrowly. The heap rows show the register's cost by itself: 0.6 ms more under the lock, which is one flush.
A hot row's cycle is 4.4 ms, and includes four sequential flushes: the votes, the commit record, the standby and the voters. **No faster publisher can double
the Zipf rate. Only a lock that ends before those flushes can.**

## Ids in blocks

A node stores a transaction's id with its vote, and a coordinator whose WAL lacked that id seemed to have an old disk. So the id was flushed before the votes,
and with a standby on both servers before the first write. Recovery and promotion skip the rest of a block of ids anyway. The check now allows for that block, and only the
first id of each is flushed. Commit positions still reveal an old disk within a block.

By itself, with a standby, on a machine that other work overloaded threefold: Zipf transfers rose from 340, 353 and 334 a second to 376, 407 and 404. The hot row went from
69, 65 and 59 to 67, 73 and 69.

The flush had also made a write fail before it took locks if the standby was lost. The statement's confirmation round, which overlaps with it, does that now.

**This was reverted, and belongs with the switch-over.** Within a block, a node's highest id no longer reveals an old disk, which the elections also rely on. One such gap was found and closed
by sending positions in the background. Then `test_old_standby_gets_no_votes` promoted a rolled-back standby once in two full runs on an overloaded machine, which loses an acknowledged commit.
It did not repeat in 24 runs by itself, nor in 16 of 0.3.1, and the servers' logs were not kept. The cause is therefore unknown, and may also be in 0.3.1: an election does not wait for a slow node's objection without a limit.

## One round trip per statement

This was a wrong guess: an `UPDATE` by key already has one. A trace shows one request that finds, locks and fetches the row. The new version travels with the next request, and the
last one with the vote. The three round trips under a hot row's lock are the two statements and the vote. A contended row adds requests only before its lock is granted.

## The switch-over

Commit `7010a38d` replaces the elections by the register, and the next one reverts it, because it has yet to pass the full suite. It needs the ids in blocks.
