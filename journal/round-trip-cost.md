# The cost of a round trip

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
