# A transaction of a former leader locked rows that it had never touched

**Found by.** The independent test of client histories under faults.

**Symptom.** A leadership moved away during a short partition, and came back after a crash. An idle transaction from before
then blocked committed rows: `FOR UPDATE SKIP LOCKED` returned 202 of 240, and an `UPDATE` waited until it ended.

**Cause.** The interim leader assigned the row ids of that transaction again, and locks name rows by id. The former
leader kept the transaction's rows and locks, although it could no longer commit.

**Fix.** When a write set commits, the follower aborts the unprepared transactions that had written that replica as its
leader. Aborting them at the write set's arrival would be wrong, because it may be a delayed one of an earlier leader.

**Test.** `WriterOfAFormerLeaderLocksNoRowWithTheSameId` in `vote_service_test.cc`.
