# The cost of a round trip

[short-transactions.md](short-transactions.md) continues this entry, and revises two of its rejections.

A request passes from the session to the dispatcher, to the node, and back. Figures are from 8 nodes
and pgbench (32 prepared clients, one million rows) on 8 cores of a virtual machine that other jobs
loaded. Rates moved by up to 2x between runs, so CPU time per transaction is the better guide.

## Where the time goes

| Per key lookup | CPU (microseconds) |
|---|---|
| Session | 82 to 98 (a heap table, in a slower run: 38) |
| Dispatcher | 22 to 30 |
| Node: network thread and executor | 24 and 50 (a slower run) |

Of the dispatcher's time, 88% is in the kernel and 71% in `sendmsg`; half of that is the interrupt that
wakes the receiver. A session makes three system calls per round trip (`send`, `epoll_wait`, `recv`),
and one for phase two.

## Options

**Replacing Asio's reactor.** Asio makes one failing `recv` after each successful one. All `recv` calls
together are 16% of the dispatcher, so this would gain under 2% of a lookup. Not done.

**Shared memory instead of the Unix socket.** It saves a copy, but not the wakeup, which is the cost.
Not done.

**A higher priority for the dispatcher** (nice -15): 20,500 and 13,600 lookups a second, against 16,100
and 19,000. No gain.

**Two forwarding threads, one per direction.** One thread was 87% busy at 31,900 lookups a second.
Splitting by direction adds no handoff between threads.

| | One thread | Two threads |
|---|---|---|
| Lookups a second | 25,900; 31,900; 34,800 | 34,100; 8,400 (disturbed); 31,000 |
| Transfers a second | 3,900; 2,900 | 4,700; 2,300 (disturbed); 4,100 |
| Busiest thread at 31,000 to 32,000 lookups | 87% | 46% |

On 8 cores the rate did not change measurably, since the other processes use the rest. It is kept
because it doubles the limit on a larger coordinator at about the same total CPU.

**Not flushing the transaction id.** Without that flush, as an upper bound, a transfer had 11.5 to 13.4
context switches in the session instead of 15.5 to 15.8, but the rates were 4,140, 3,490 and 2,830
against 3,230, 3,860 and 3,320. A safe version must skip a reserved range of ids at the end of recovery,
within the pages of three SLRUs, and still flush before the vote. That risk was not worth a gain below
the noise. The random-kill test ran on this build by accident, and failed with all three seeds: nodes
had seen ids that the coordinator had lost.

## Coordinator CPU per report

One million shipments, 12 sessions, all nodes on one machine; milliseconds in the session plus the
dispatcher, with one forwarding thread.

| Report | 64 nodes | 128 nodes |
|---|---|---|
| `monthly_revenue` (gather only) | 1.0 + 0.6 | 1.2 + 1.2 |
| `claims_by_carrier` (repartition) | 1.3 + 0.8 | 2.8 + 2.8 |

The dispatcher writes everything that one `epoll_wait` caused at once, so it gets cheaper under load:
with one session, `monthly_revenue` costs it 2.5 ms at 64 nodes.

## Lookups and transfers against plain PostgreSQL

`python -m bench key-access`; the first run gave 18% of plain PostgreSQL for integer lookups, 15% for
uuid lookups and 20% for transfers. The machine and its disk were loaded.

**Lookups without a plan.** A lookup bound, optimized and serialized a plan, passed admission, and
started a query with streams on an executor thread. `ReadByKey` is one request, which the node's
network thread answers from a table capture. Microseconds of CPU per integer lookup:

| | Session | Dispatcher | Node |
|---|---|---|---|
| With a plan | 198, 291, 127 | 39, 60, 32 | 93, 134, 68 |
| Without | 125, 104, 108 | 39, 40, 32 | 41, 36, 38 |
| Plain PostgreSQL | 41, 52 | | |

Only the last figure of each cell is from 8 reserved cores. There the rate stayed at 27,000 a second,
29% of plain PostgreSQL's 93,000, and the servers used 5 of the cores. What is left is mostly the
kernel: 58% of the session and 50% of the node, against 10% and 37% in the extension's code. A lookup
wakes six threads where plain PostgreSQL wakes two. Connections from each session to each node would
make that four, at the price of sessions times nodes sockets; that was not tried.

**Single-row locks and updates on the network thread**, and **votes requested right behind the last
write**, each added to the previous row:

| | Transfers a second | Node CPU / session CPU | One-row `UPDATE`s a second, one client |
|---|---|---|---|
| Before | 2,255; 3,157; 2,536 | 1.05; 1.04; 1.02 | 287; 508; 325 |
| Network thread | 2,500; 2,698; 2,583 | 0.97; 0.91; 0.94 | 307; 462; 318 |
| Early votes | 2,674; 2,847; 3,004 | 0.99; 0.93; 0.96 | 358; 589; 407 |
| Plain PostgreSQL | 12,312; 15,888; 14,164 | | |

The first saves about a tenth of the node's CPU and does not change the rate measurably. The second
gains 17 to 28% for one client and 6 to 16% for transfers. Transfers stay at 20% here: they wait for
three flushes in sequence (the id, the votes, the decision) where plain PostgreSQL waits for one, and
each node groups only an eighth of the votes.

Holding an update's write back until the next request would save another message. It was rejected: a
concurrent `INSERT` of that key would fail at once instead of waiting for the transaction.

## The dispatcher's cost, against release 0.1.0

Release 0.1.0 bypassed the dispatcher on one machine. With both clusters running at once on the same cores, a session
and a node need the same CPU time in both versions, within 10%. The difference is the dispatcher: 17% of the servers' time for
a lookup, and 10% for a transfer. Of that, 80% to 90% is in the kernel, and a third or more in the interrupts that wake the receivers. Rings in
shared memory would still need those, so they were not built.

Thousands a second, without mirrors, on 8 cores of an idle machine; three rounds of 4 s for each variant. The machine's speed drifted
by up to 20% within a round, so the first two rows are means of a run before and a run after the others.

| Variant | Integer lookups | Transfers |
|---|---|---|
| Release 0.1.0 | 41.9; 34.9; 34.2 | 5.1; 4.3; 4.0 |
| Unchanged | 27.5; 24.6; 24.1 | 3.8; 3.2; 3.1 |
| One thread for both directions | 22.3; 19.9; 17.9 | 4.4; 3.6; 3.3 |
| Polling for 60 microseconds before a sleep | 30.6; 25.4; 24.1 | 4.1; 3.3; 2.9 |
| Each frame is written at once | 30.5; 27.2; 24.1 | 3.5; 3.2; 2.7 |
| The kernel's default time slice | 28.5; 27.8; 23.4 | 3.6; 3.7; 2.9 |
| Sessions in `SCHED_BATCH` | 30.9; 29.7; 24.2 | 3.9; 3.3; 3.2 |
| Nice value -10 for the dispatcher's scheduling group, which needs a privilege | 31.7; 27.0; 26.1 | 3.7; 3.5; 3.3 |

No variant comes near the old rates, and the gains are within the drift. The commit "Try other threading of the dispatcher"
has the three that need code. A wrong guess came from a loaded machine, where the nice value seemed to double the transfers.
Only connections from the sessions to the nodes would remove the two wakeups. Between machines they would need sessions times
nodes TLS connections, and a second place that checks disks and records vote numbers.
