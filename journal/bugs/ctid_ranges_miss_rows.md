# An extraction by ranges of ctid blocks missed most rows

- **Found by:** The independent test of clients and connectors.
- **Symptom:** Of 100,000 rows, 8,441 were below block `pg_relation_size / 8192 + 1`. An extraction or backfill that walked
  the blocks up to that size skipped the others without an error.
- **Cause:** A ctid has the shard id in its high bits, so each shard starts 262,144 blocks after the previous one.
- **Fix:** [The size now covers the ctids](ctid_tested_outside_statement.md). The rest of this entry describes the guard that this replaced.
- **Guard:** The planner follows each ctid of a distributed table through the statement, and accepts only the conditions that do not
  depend on the size: equality, comparisons between rows, lower bounds, hashes and remainders. Each upper bound of the ctid or its
  block number passes through `mpp.check_ctid_bound`, which raises 0A000 for a bound at or after the size, unless it is the ctid of a row.
  Any other condition raises 0A000 during planning. The size is the one that the client has read, since the table may
  have grown. `pg_relation_size(table, 'main')` reported one page, and now reports the table's size. A table with rows has at least one block.
- **First attempt:** A check of each scan's filters for known bad comparisons. It missed joins, `FILTER`, `ANY`, rows, text, and offsets such as
  `(n,291)`: 20 of the 28 forms in the test.
- **Rejected on paper at that time:**

  | Option | Reason |
  |---|---|
  | Report a size that covers the ctids | Each shard would count as 2 GB, and a client would scan the table once for each empty range |
  | Interleave the shards | The ctids are dense only with a stride that depends on the shard map, and row ids outgrow the size after updates. A heap's 291 offsets need 28 bytes per row, more than most rows take |
  | Compare each row as if it were in block 0 | Every walk would be complete, but a row would pass `ctid < '(1,0)'` and show a higher ctid |
  | Refuse every closed range | Clients that leave the last range open have all rows today |

- **Regression:** Inlining no such function made it raise the errors of excluded rows, also on heap tables (`test_ctid_function_inlining.py`).
  The guard now traces its body, and lets PostgreSQL inline it if no bound needs a check and the statement has no other set function of a user,
  which could call it with another bound (`test_ctid_function_calls.py`). A nested planning at first overwrote that decision.
- **Test:** `tests/queries/test_ctids.py`.
- **Cost of the guard:** One request for the table's size for each upper bound in a statement. A condition on a part of the ctid's text, or on a user's
  function of it, is refused even if it would be complete. A SQL set function that mentions `ctid`, has a `tid` parameter or result column, or casts to `tid` is not inlined if the statement needs a check.
