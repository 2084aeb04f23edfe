# NOT NULL was assumed for rows that it does not cover

- **Found by:** The independent tests of view matching and of derived tables.
- **Symptom:** With a view, `count(x)` included NULLs: those of an inheritance child, of a later partition, or of a
  snapshot before the transaction's own `SET NOT NULL`. A unique key with such NULLs was taken for a key without them.
- **Cause:** Matching checked only that the snapshot sees the named table's constraints, and the unique keys had no such
  check.
- **Fix:** `do_constraints_hold` is the one rule for both. It distrusts an own constraint at REPEATABLE READ, and
  matching applies it to each scanned partition. An inheritance parent has no known `NOT NULL` column.
- **Test:** `tests/derived/test_older_snapshots.py`: the four tests of constraints and keys.
- **Cost:** One index scan of `pg_constraint` for each scanned table with a unique key.
- **Cases:** `inherited_nulls_counted`, `attached_nulls_counted`, `own_not_null_at_repeatable_read`.
