# The parts of a statement read different partitions

- **Symptom:** A partition is attached while a statement is planned. The statement summarizes 1,000 rows and deletes
  2,000. A bulk UPDATE skips the contended rows of the new partition, and does not check a unique key that only this
  partition has. If `DETACH PARTITION CONCURRENTLY` starts between planning and execution, distributed subplans omit the
  partition, and PostgreSQL's plan reads it.
- **Cause:** PostgreSQL's planner, each subplan's analysis and each binding at execution read the catalog separately.
  The statement's lock on the parent blocks none of these commands, and the active snapshot decides whether a partition
  that is being detached is listed.
- **Options:**
  - One pinned list. PostgreSQL's planner reads its descriptor before any hook runs, and has no directory for inheritance.
    Filtering a newer descriptor by the old list loses rows: pruning selects the new partition instead of the default one.
  - A lock that blocks ATTACH during planning. Each query would wait for a loader's transaction, and for other planners.
  - Planning again after any invalidation of a parent. ANALYZE causes those too, and a commit is visible before its
    invalidations arrive.
  - Comparing the lists that were actually read, and planning again if they differ in a table that the plan uses. Chosen.
    It costs a copy of the `Query`. After 20 attempts the statement gets 40001.
- **Execution:** The binder prunes the planned list of each named table, with a descriptor that includes partitions being
  detached. The claims of a bulk modification include them too.
- **Repetition:** PostgreSQL's planner omits such a partition under the execution's snapshot, and the repetition raised 40001,
  even if the statement only named the partition. If the subplan has it as a member, the repetition is now planned a second time, with a
  partition directory that includes it. 40001 remains for a second concurrent detachment, of a partition that the subplan lacks.
- **Wrong guess:** The first test paused the planner in an immutable function, and passed without the fix. It now waits for
  the lock of another table's partition.
- **Test:** `tests/queries/test_concurrent_partition_changes.py`.
