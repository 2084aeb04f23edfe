# Short faults

At 1 TB on 64 machines, the first load failed after 129 s without an injected fault. In the next hour, the controller copied
112 GB and removed 82 replicas as slow. On one machine with network namespaces, a link that was silent for 2.5 s failed
7 of 7 loads, and a machine that paused for 4 s failed 4 of 4, although `mpp.peer_timeout` is 5 s. There were four causes.

| Cause | Change |
|---|---|
| TCP retransmits after 0.2, 0.6, 1.4, 3.0 and 6.2 s, so a loss of 3.1 s is a silence of 6.2 s | `SilenceTimer` waits for one retransmission after the timeout. `TCP_RTO_MAX_MS` limits their interval to 1 s |
| That silence also counted as a hanging disk, even after the node had answered | The time without heartbeats is subtracted from the flush latency |
| A node was evicted after 2 s of a partition, and its open writers were failed at once | Its leaderships move when those writers end. Only a partition of twice the timeout fails them |
| 4 s of slow flushes moved all of a node's shards, and its readmission moved them back | An eviction moves only leaderships. The shards follow if the node stays slow for `mpp.repair_delay` |

An import with `ON_NODES` that started during a brief report of a cut link was parsed by the coordinator until its end. It now
waits for up to the timeout instead. This was found by reading the code.

## Options for the silence

| Option | Why not |
|---|---|
| Only `TCP_RTO_MAX_MS` | It needs Linux 6.15, and a fault of 4.5 s still outlasts the timeout. Alone, it also makes the kernel close a connection after 15 retransmissions, so `TCP_USER_TIMEOUT` is set too |
| A fixed grace period | It needs 2 s for older kernels, and would also delay the removal of a paused process |
| A new connection as a probe | It would save about 0.7 s, but only the dialing end can open one |
| Resuming a connection with sequence numbers | It would also survive a reset, but every sender would have to keep unacknowledged frames |

## Results

With four mirrored nodes and queries beside the load, a cut link, a paused machine and paused processes of 4.8 s each failed no load
(one run each, at a load average of 80). `SilenceTimerTest` covers all durations up to 4.9 s for both kinds of kernel.

The costs follow from the rules, and were not measured:

- A lost machine is noticed after about 6 s instead of 5.3 s.
- Beside a lasting cut link, writes that span it fail until the blocked writers have timed out, after about 6 s instead of 2 s.
- Commits wait for a follower with a slow disk for a further minute.

A fault beyond the timeout still fails the open writers of the node's shards.
