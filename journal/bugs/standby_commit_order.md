# A standby and its coordinator disagreed on the order of two commits

- **Found by:** Eight writers that each increment their own heap row, and three readers on each server. Two states are unordered if each has a commit that the other lacks.
- **Cause:** A standby shows commits in the order of their records. The coordinator shows one when its session leaves the process array, after the flush and the standby's reply.
  One reply wakes several sessions, which leave in any order. Plain PostgreSQL has the same anomaly.
- **Options:** PostgreSQL has no hook between the record and that exit, and none where a snapshot is taken.

  | Option | Why not |
  |---|---|
  | Give a standby's statement the coordinator's snapshot | A REPEATABLE READ transaction takes its snapshot before any hook runs |
  | Pause commits while the standby takes a snapshot | The same |
  | Add the earlier commits to the coordinator's snapshots | Row locks and rechecks would still see them as running |
  | Order commits only while the standby has readers | The first reader's snapshot precedes the switch |

- **Fix:** With a standby, a transaction that has changed a user's logged heap table holds one lock per database from before its record until it is visible, as `NOTIFY` does.
  A standby reads no distributed table, so all other commits still overlap. The order of catalog changes is not covered.
- **Cost:** Such commits no longer share a flush. One run of 40 s for each version, both at once on an overloaded machine:

  | | Commits | Standby states that are unordered with one of the coordinator |
  |---|---|---|
  | 0.3.1 | 22,105 | 178 of 7,811 |
  | With the lock | 7,859 | 0 of 6,687 |

- **Test:** `tests/standby/test_commit_order.py`.
