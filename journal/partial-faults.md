# Commits during partial faults

Clean faults lost nothing, but five partial ones stalled all loaders. A stall is the time from a client's first attempt to its
success. The cluster had 4 data nodes, 2 copies, default timeouts, 10 writers and 4 checked reports, on one busy 32-core machine.
A health check moved the clients after a promotion. Disk faults were delays in `fsync`. No run lost a commit.

| Fault | Before, s | After, s | Change |
|---|---|---|---|
| The coordinator's disk hangs for 20 s | 20.1, 20.1 | 9.1, 9.0, 9.0 | It reports that to the standby |
| A data disk hangs; the others take 120 ms | 33.3, 33.5 | 6.7, 6.6, 7.3 | The limit is relative to the median |
| A planned stop beside an open writer | 32.0, 32.0 | 0.15, 0.24, 0.17 | The lock request is deferrable |
| A node pauses for 3 s of every 4 s (`fsync=off`) | 3.1 to 3.3 until the end | 3.1 at first; one-row commits 0.3 after 15 s | The third pause evicts it |
| The coordinator is killed | 11.8, 11.3 | 3.7, 4.2, 3.5 | A refused connection shortens the delay |

No default timeout was lowered. Each change only starts an existing election, removal or copy earlier.

## Options

The rejected options were not built.

- **Detecting a hanging WAL disk.** An insert position beyond the flush position proves nothing, because an open transaction's
  records may stay unflushed. A probe flush would block the worker that must report it. The worker therefore reads the
  processes' wait events. A hang of other files than the WAL promotes nobody, but [ends its clients' waits](bugs/hanging_disk_blocks_clients.md).
- **Shared storage.** The standby flushes its state file every tenth tick of the short delay. Its time is counted in ticks, so
  a hang of both disks suspends the count without another timeout.
- **The short delay** is 3 s and not 1 s. A firewall can refuse connections too, and the coordinator should then win by
  detaching its standby after 2 s.
- **The factor for a hanging data disk** is 20, and not the 5 of slow nodes. This removal precedes the copy, and 5 s against a
  median of 1 s is plausible in a bulk load.
- **Pauses are counted, not summed**, so that one long pause evicts nobody. The eviction is that of a slow node: it copies each
  shard first, and doubles the readmission delay. The stalls therefore last as long as that copy, which was short here, and
  continue if no other node can take the shards.
- **A planned stop** still holds back new writers once the earlier transactions have ended. Without that, overlapping
  transactions would never let it finish.

## Found afterwards

- The check of the timeouts' order also refused an empty machine that replaces one of an existing cluster, a restore, and the
  addition of a standby. Two fault tests had been given other delays because of it. Those cases now warn, and the tests are as before.
- A refused stop has already removed the node's followers. The first guess was that the open writer keeps them out. They return
  when the announcement expires: after 10.1 s and 12.6 s in two runs, with the writer still open.
